import pytest

from tests.autoscaler.ablations import ABLATIONS, measure_ablation


@pytest.mark.slow
@pytest.mark.parametrize("name", ABLATIONS)
def test_ablation_changes_the_outcome_of_its_case(name):
    pairs = (measure_ablation(name, [seed])[0] for seed in range(100, 112))
    assert any(enabled != disabled for enabled, disabled in pairs)
