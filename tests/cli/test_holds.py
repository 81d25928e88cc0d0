from streamscale.autoscaler.decision import Hold
from streamscale.cli.tables import print_holds


def test_holds_name_job_incident_slots_and_expiry_with_the_largest_first(capsys):
    print_holds([Hold("ads", "job", "outage", 0, 1.5, 3600), Hold("plays", "spare_pool", "spike", 60, 6.24, 900)])
    first, second = capsys.readouterr().out.splitlines()
    assert first == (
        "Held: 6.2 spare slots for job plays, after its spike at 1970-01-01 00:01:00 UTC, "
        "until 1970-01-01 00:15:00 UTC unless it recurs."
    )
    assert second.startswith("Held: 1.5 reserved slots for job ads, after its outage")
