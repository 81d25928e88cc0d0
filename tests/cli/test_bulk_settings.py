import json

from tests.support.cluster import CountingJob, run_command, start_cluster


def test_settings_of_several_jobs_change_together(tmp_path):
    with start_cluster(tmp_path, max_nodes=1) as cluster:
        client = cluster.create_client()
        for name in ("ads-eu", "ads-us", "billing"):
            CountingJob(cluster, name).submit()

        def run_cli(*arguments):
            return run_command(*arguments, "--directory", cluster.directory.root)

        def list_paused_jobs():
            return [job.name for job in client.list_jobs() if client.get_job(job.name).settings.paused]

        assert run_cli("pause", "ads-*").stdout == "Configured 2 of 2 jobs.\n"
        assert list_paused_jobs() == ["ads-eu", "ads-us"]
        result = run_cli("resume", "ads-eu", "sales-*")
        assert result.returncode and "there is no job 'sales-*'" in result.stderr
        assert list_paused_jobs() == ["ads-eu", "ads-us"]
        result = run_cli("configure", "ads-eu", "b*", "--freshness-target-s", "9", "--json")
        targets_s = {name: each["freshness_target_s"] for name, each in json.loads(result.stdout).items()}
        assert targets_s == {"ads-eu": 9, "billing": 9}
        result = run_cli("configure", "*", "--bounds", "unknown=1:2")
        assert result.returncode and "3 of 3 jobs refused the change:\nads-eu: bounds name operator" in result.stderr
