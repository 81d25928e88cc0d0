"""`streamscale simulate`: run a scenario in virtual time."""

import argparse
from pathlib import Path

from streamscale.cli.arguments import Subparsers
from streamscale.cli.scenario_arguments import add_scenario_arguments, create_output_directory, publish_report


def add_parser(subparsers: Subparsers) -> None:
    parser = subparsers.add_parser(
        "simulate",
        help="run a scenario in virtual time, with the real control loop",
        description="Run a scenario in virtual time. Exit with 1 if the report has a violation.",
    )
    add_scenario_arguments(parser)
    parser.add_argument(
        "--traffic",
        type=Path,
        metavar="FILE",
        help="replay this CSV export or Prometheus response in real time, instead of the scenario's curves, duration "
        "and time_scale; its maximum becomes each source's peak_rate",
    )
    parser.add_argument("--traffic-column", metavar="NAME", help="the column to replay, if --traffic has several")
    parser.set_defaults(run=run_simulate)


def run_simulate(arguments: argparse.Namespace) -> int:
    from rich.console import Console
    from rich.progress import track

    from streamscale.scenario.reader import read_scenario
    from streamscale.scenario.report import build_report
    from streamscale.scenario.simulator.recorded_traffic import apply_recorded_traffic
    from streamscale.scenario.simulator.run import Simulation

    scenario = read_scenario(arguments.scenario, arguments.first_speed_column)
    if arguments.traffic:
        scenario = apply_recorded_traffic(scenario, arguments.traffic, arguments.traffic_column)
    create_output_directory(arguments.output)
    if scenario.jobs[0].table.flink:
        from streamscale.flink_report.fleet import write_fleet_report
        from streamscale.flink_report.replay import FlinkReplay

        prediction = FlinkReplay(scenario, arguments.policy).run_to_end()
        print(write_fleet_report([prediction], arguments.output).format_summary())
        return 0
    simulation = Simulation(scenario, arguments.policy, arguments.rescale_mode)
    console = Console(stderr=True)
    steps = range(simulation.step_count)
    for _ in track(steps, "Simulating", console=console, transient=True, disable=not console.is_terminal):
        simulation.advance_step()
    return publish_report(build_report(scenario, simulation.get_measurements()), arguments.output)
