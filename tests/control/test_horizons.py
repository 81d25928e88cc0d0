from streamscale.control.horizons import MAX_FAILED_SEARCH_COUNT, Horizons


def test_failed_searches_are_limited_in_each_cycle_and_reach_every_subject_in_turn():
    horizons, subjects = Horizons(), [str(index) for index in range(10 * MAX_FAILED_SEARCH_COUNT)]
    searched = []
    for now_s in range(1, 11):
        for subject in subjects:
            if horizons.observe_condition(subject, 1.0, now_s):
                searched.append(subject)
                horizons.back_off(subject)
        horizons.remove_ended_conditions(now_s)
        assert len(searched) == now_s * MAX_FAILED_SEARCH_COUNT
    assert searched == subjects
