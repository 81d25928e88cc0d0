"""The part of a scenario that the controller may see as job configuration."""

from streamscale.autoscaler.settings import (
    DEFAULT_TARGET_UTILIZATION,
    FlinkRulesSettings,
    JobSettings,
    PolicyName,
    Schedule,
)
from streamscale.control.time_compression import compress_flink_rules
from streamscale.scenario.model import Scenario, ScenarioJob


def get_target_utilization(scenario: Scenario) -> float:
    """Return the utilization of the static, ideal and initial sizes."""
    return scenario.table.target_utilization or DEFAULT_TARGET_UTILIZATION


def build_job_settings(
    scenario: Scenario, job: ScenarioJob, policy: PolicyName, start_time_s: float = 0.0
) -> JobSettings:
    """start_time_s is the start of the run on the controller's clock."""
    return JobSettings(
        policy=policy,
        target_utilization=scenario.table.target_utilization,
        flink_rules=compress_flink_rules(FlinkRulesSettings(), scenario.table.time_scale),
        freshness_target_s=scenario.table.freshness_target_s,
        schedules=tuple(
            Schedule(
                start_s=start_time_s + schedule.start_s,
                end_s=start_time_s + schedule.end_s,
                source=schedule.source,
                min_rate=schedule.min_rate,
            )
            for schedule in job.table.schedules
        ),
    )
