"""Measures what each detector of the policy gains, on random jobs of the kind that it exists for.

Usage: python -m tests.autoscaler.ablations FIRST_SEED END_SEED [DETECTOR...]. See journal/detector-ablations.md.
"""

import math
import random
import statistics
import sys
from collections.abc import Callable
from contextlib import nullcontext
from typing import NamedTuple
from unittest.mock import patch

from streamscale.autoscaler import backlog_history, groups, shortfall, warm_up
from streamscale.autoscaler.decision import Environment
from streamscale.autoscaler.settings import DAY_S, WEEK_S, JobSettings
from tests.autoscaler.fluid_job import WINDOW_PIPELINE, FluidJob
from tests.autoscaler.record_job import RecordJob

MAX_LAG_S = 3.5  # the default freshness target, less the time to a commit


class Outcome(NamedTuple):
    subtask_s: float
    late_s: float
    rescale_count: int


def run_job(job, duration_s, before_step=lambda: None):
    """Return the outcome of the next duration_s. before_step may change the job."""
    subtask_s = late_s = rescale_count = 0
    is_fluid, previous = isinstance(job, FluidJob), None
    step_s = job.step_s if is_fluid else 1
    for _ in range(round(duration_s / step_s)):
        before_step()
        job.max_lag_s = 0
        job.run_for(step_s)
        sizes, lag_s = (list(job.parallelism.values()), job.max_lag_s) if is_fluid else (job.sizes[-1:], job.lags_s[-1])
        subtask_s += sum(sizes) * step_s
        late_s += step_s * (lag_s > MAX_LAG_S)
        rescale_count, previous = rescale_count + (previous not in (None, sizes)), sizes
    return Outcome(subtask_s, late_s, rescale_count)


def create_job(generator, **fields):
    environment = Environment(node_startup_s=generator.choice([0, 30, 90]))
    fields = {"environment": environment, "noise": generator.uniform(0.01, 0.05)} | fields
    return FluidJob(seed=generator.getrandbits(32), **fields)


def run_producer_stalls(generator, period_s=400):
    job, stall_s, flush_s = create_job(generator).run_for(150), generator.randint(5, 45), generator.randint(3, 15)

    def get_rate(time_s):
        phase_s = time_s % period_s - 200
        return 10_000 * (1 if not 0 <= phase_s < stall_s + flush_s else (1 + stall_s / flush_s) * (phase_s >= stall_s))

    job.rates = {"events": get_rate}
    return run_job(job, 800)


def run_batches(generator):
    job, share = create_job(generator).run_for(150), generator.uniform(0.3, 0.9)
    interval_s = generator.randint(5, 40)
    job.rates = {"events": lambda time_s: 10_000 * (1 - share + share * interval_s * (not time_s % interval_s))}
    return run_job(job, 900)


def run_single_backlog(generator):
    """The backlog follows a scale-down."""
    job = create_job(generator, environment=Environment(), step_s=2).run_for(150)
    job.rates = {"events": generator.uniform(3000, 7000)}
    job.run_for(generator.randint(250, 600)).backlogs["events"] += job.rates["events"] * generator.uniform(6, 25)
    return run_job(job, 1000)


def run_slow_fetches(generator):
    job = create_job(generator).run_for(100)
    job.fetch_rates = {"events": generator.uniform(1200, 3000)}
    return run_job(job, 600)


def run_core_waits(generator):
    job = create_job(generator).run_for(100)
    job.core_shares = {generator.choice(["events", "sessions"]): generator.uniform(0.5, 0.8)}
    return run_job(job, 900)


def run_contention(generator):
    job, exponent = create_job(generator, step_s=2), generator.uniform(0.15, 0.45)
    job.cost_exponents, job.costs_s["sessions"] = {"sessions": exponent}, 700e-6 / 8**exponent
    ratio = generator.uniform(1.5, 3)
    job.rates = {"events": lambda time_s: 10_000 * (ratio if time_s // 500 % 2 else 1)}
    return run_job(job, 2000)


def run_external_limit(generator):
    job = create_job(generator).run_for(100)
    job.slot_limit, job.max_rates = 400, {"store": generator.uniform(2000, 4500)}
    return run_job(job, 600)


def run_skew(generator):
    job = create_job(generator).run_for(100)
    job.busiest_shares = {"sessions": generator.uniform(0.16, 0.3)}
    return run_job(job, 500)


def run_firings(generator):
    windows = {"sessions": (generator.choice([30, 60, 120]), generator.uniform(40_000, 120_000))}
    job = create_job(generator, graph=WINDOW_PIPELINE, windows=windows)
    outcome, delays_s = run_job(job, 200), []

    def record_delay():
        if not job.time_s % windows["sessions"][0]:  # The model's results do not queue.
            delays_s.append(windows["sessions"][1] * job.costs_s["store"] / job.parallelism["store"])

    outcome = run_job(job, 600, record_delay)
    return outcome._replace(late_s=outcome.late_s + sum(max(delay_s - MAX_LAG_S, 0) for delay_s in delays_s))


def run_pattern(generator, period_s, period_count):
    ratio, start_s = generator.uniform(1.5, 3), generator.uniform(20_000, 70_000)
    job = create_job(generator, environment=Environment(node_startup_s=120), step_s=600)
    job.rates = {"events": lambda time_s: 10_000 * (ratio if 0 <= time_s % period_s - start_s < 7200 else 1)}
    for index in range(period_count + 1):
        job.step_s = 600
        job.run_for(index * period_s + start_s - 3000 - job.time_s).step_s = 20
        job.run_for(6000 * (index < period_count))
    return run_job(job, 12_000)


def run_steep_rise(generator):
    """Nodes are ready at once, and the rate accelerates."""
    job = create_job(generator, environment=Environment(), settings=JobSettings(target_utilization=0.75))
    doubling_s = generator.uniform(12, 40)
    job.run_for(200).rates = {"events": lambda time_s: 10_000 * min(2 ** ((time_s - 200) / doubling_s), 8)}
    return run_job(job, 300)


def run_caches(generator, has_rising_cost=False):
    cost_s, miss_s, key_count = (
        generator.uniform(0.005, 0.012),
        generator.uniform(0.03, 0.08),
        generator.randint(500, 2500),
    )
    job = RecordJob(100, lambda _: cost_s, key_count=key_count, miss_s=miss_s, seed=generator.getrandbits(32))
    if not has_rising_cost:
        return run_job(job, 300)
    rise_s, ratio = generator.uniform(15, 60), generator.uniform(3, 8)
    job.run_for(130).draw_cost_s = lambda _: cost_s * (1 + (ratio - 1) * min((job.time_s - 130) / rise_s, 1))
    return run_job(job, 200)


def run_slow_calls(generator):
    slow_s, share = generator.uniform(0.5, 2), generator.uniform(0.003, 0.02)
    job = RecordJob(100, lambda each: slow_s if each.random() < share else 0.01, seed=generator.getrandbits(32))
    return run_job(job, 400)


def run_few_keys(generator):
    cost_s = generator.uniform(0.03, 0.06)
    key_count = math.ceil(100 * cost_s / generator.uniform(0.3, 0.6))
    return run_job(RecordJob(100, lambda _: cost_s, key_count=key_count, seed=generator.getrandbits(32)), 300)


def run_cost_step(generator):
    """The cost rises at once, and returns later."""
    job, ratio = create_job(generator, step_s=2).run_for(150), generator.uniform(1.5, 4)

    def set_cost():
        job.costs_s["sessions"] = 700e-6 * (ratio if 200 <= job.time_s < 600 else 1)

    return run_job(job, 1500, set_cost)


def run_growing_state(generator):
    """Nodes take startup_s to start, and the job is late while a disk is full."""
    startup_s, disk_bytes, bytes_per_s = generator.choice([60, 150, 300]), 30e9, generator.uniform(10e6, 60e6)
    environment = Environment(node_startup_s=startup_s, disk_per_node_bytes=disk_bytes)
    job = create_job(generator, environment=environment, rates={"events": 100}, step_s=10)
    job.parallelism, counts, full_s = dict.fromkeys(job.parallelism, 1), [], []

    def grow_state():
        job.gauges = {"sessions": {"state_bytes": int(bytes_per_s * job.time_s)}}
        counts.append(job.parallelism["sessions"])
        ready_count = counts[max(len(counts) - 1 - startup_s // job.step_s, 0)]
        full_s.append(job.step_s * (bytes_per_s * job.time_s > disk_bytes * ready_count))

    return run_job(job, 4000, grow_state)._replace(late_s=sum(full_s))


class Ablation(NamedTuple):
    target: str  # below streamscale.autoscaler
    replacement: object  # which makes it detect nothing
    run_case: Callable


def pass_sample(self, sample, *_):
    return self, [sample]


ABLATIONS = {
    "stalls": Ablation("stalls.StallFilter.filter_sample", pass_sample, run_producer_stalls),
    "single-stall": Ablation(
        "stalls.StallFilter.filter_sample", pass_sample, lambda each: run_producer_stalls(each, math.inf)
    ),
    "batches": Ablation("batches.BatchFilter.filter_sample", pass_sample, run_batches),
    "single-backlogs": Ablation(
        "backlog_history.BacklogHistory.add_lag", lambda *_: backlog_history.BacklogHistory(), run_single_backlog
    ),
    "fetch-waits": Ablation("shortfall.FetchWait.add_interval", lambda *_: shortfall.FetchWait(), run_slow_fetches),
    "saturation": Ablation("groups.Saturation.add_finding", lambda *_: groups.Saturation(), run_core_waits),
    "contention": Ablation("groups.Contention.add_cost", lambda *_: groups.Contention(), run_contention),
    "external-limit": Ablation(
        "external_limit.LimitDetector.conclude_comparison",
        lambda self, *_: type(self)(),
        run_external_limit,
    ),
    "skew": Ablation("groups.Skew.needs_rebalance", False, run_skew),
    "firings": Ablation("size._compute_burst_loads", lambda *_: {}, run_firings),
    "daily-pattern": Ablation(
        "daily_pattern.DailyPattern.predict_peak", lambda *_: 0.0, lambda each: run_pattern(each, DAY_S, 2)
    ),
    "weekly-pattern": Ablation(
        "daily_pattern.DailyPattern.predict_weekly_peak", lambda *_: 0.0, lambda each: run_pattern(each, WEEK_S, 2)
    ),
    "steep-rise": Ablation("demand.STEEP_RISE", math.inf, run_steep_rise),
    "cost-steps": Ablation("steps.StepDetector.has_step", False, run_cost_step),
    "state-growth": Ablation(
        "state_growth.StateGrowth.predict_bytes", lambda self, _: self.state_bytes, run_growing_state
    ),
    "warm-up": Ablation("warm_up.WarmUp.compare_cost", lambda *_: warm_up.WarmUp(), run_caches),
    "cost-rise": Ablation("cost_rise.CostRise.is_in_progress", lambda *_: False, lambda each: run_caches(each, True)),
    "slow-calls": Ablation("costs.OperatorCost.get_tail_work_s", lambda *_: 0.0, run_slow_calls),
    "large-key-groups": Ablation(
        "estimate._measure_large_key_groups", lambda *_: groups.LargeKeyGroups(), run_few_keys
    ),
}


def measure_ablation(name, seeds):
    """Return the outcome with the detector and the one without it, for each seed."""
    target, replacement, run_case = ABLATIONS[name]

    def run_seed(seed, is_disabled):
        with patch(f"streamscale.autoscaler.{target}", replacement) if is_disabled else nullcontext():
            return run_case(random.Random(f"{name} {seed}"))

    return [(run_seed(seed, False), run_seed(seed, True)) for seed in seeds]


def format_result(name, pairs):
    means = [Outcome(*map(statistics.fmean, zip(*outcomes, strict=True))) for outcomes in zip(*pairs, strict=True)]
    columns = [f"{enabled:.1f} / {disabled:.1f}" for enabled, disabled in zip(*means, strict=True)]
    return f"| {name} | {' | '.join(columns)} | {sum(enabled != disabled for enabled, disabled in pairs)} |"


if __name__ == "__main__":
    print("| Detector | Subtask seconds, with / without | Seconds late | Rescales | Seeds that differ |")
    for name in sys.argv[3:] or ABLATIONS:
        print(format_result(name, measure_ablation(name, range(int(sys.argv[1]), int(sys.argv[2])))), flush=True)
