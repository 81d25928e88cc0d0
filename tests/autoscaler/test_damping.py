from streamscale.autoscaler.damping import Damping
from streamscale.autoscaler.timing import build_timing

TIMING = build_timing(time_scale=1)


def get_scale_down_delay_s(*sizes):
    damping = Damping()
    for index, (source, sink) in enumerate(sizes, 1):
        damping.track_changes(10.0 * index, {"source": source, "sink": sink}, {"source": 1, "sink": 1}, TIMING)
    return damping.scale_down_delay_s


def test_undone_correction_of_the_initial_size_delays_nothing():
    assert get_scale_down_delay_s((4, 8), (2, 4), (3, 6)) == 0


def test_scale_down_that_is_undone_in_two_steps_counts_once():
    assert get_scale_down_delay_s((3, 6), (4, 8), (2, 4), (2, 8), (4, 8)) == TIMING.reversal_window_s / 2
