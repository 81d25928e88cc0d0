"""Backs up and restores the stores of a deployment by following docs/backup.md."""

import shutil
import subprocess
import time

from benchmarks.promise_check.recording import Restore, TableLoss
from benchmarks.promise_check.workload import JOBS
from streamscale.cluster.metadata.local_etcd import MEMBER_COUNT
from tests.support.services import run_sql

RESTORE_ACTIONS = ("restore-both-stores", "restore-metadata", "restore-both-stores", "lose-metadata")


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "--archive", "--sparse=always", source, destination], check=True)


class BackupOperator:
    def __init__(self, deployment, recording, observer, administrator):
        self._deployment = deployment
        self._recording = recording
        self._observer = observer
        self._administrator = administrator
        self._directory = deployment.cluster.directory.root.parent
        self._backup_time_s = self._database_copy_time_s = 0.0
        [(self._database_directory,)] = run_sql(deployment.dsn, "SHOW data_directory")

    def copy_database(self):
        self._deployment.postgres.stop()
        self._database_copy_time_s = time.time()
        copy_directory(self._database_directory, self._directory / "backup/postgres")
        self._deployment.postgres.start()

    def fail_over_database(self):
        """Continue from the copy, as an asynchronous replica would."""
        recording = self._recording
        with self._observer.table_lock:
            self._deployment.postgres.stop()
            loss = TableLoss(self._database_copy_time_s, time.time(), len(recording.table_snapshots))
            recording.table_losses.append(loss)
        copy_directory(self._directory / "backup/postgres", self._database_directory)
        self._deployment.postgres.start()

    def stop_cluster(self):
        cluster = self._deployment.cluster
        for process in cluster.controllers + cluster.coordinators:
            process.kill()
        for process in cluster.get_agents().values():
            process.kill()
        for index in range(MEMBER_COUNT):
            self._deployment.etcd.kill_member(index)
        self._deployment.minio.stop()

    def resume_cluster(self, action):
        """Carry out action, "backup" or one of RESTORE_ACTIONS, on the stopped cluster, and start it."""
        cluster, directory = self._deployment.cluster, self._directory
        if action == "backup":
            self._create_backup()
        elif action == "lose-metadata":
            for member_directory in directory.glob("etcd/*/"):
                shutil.rmtree(member_directory)
        else:
            copy_directory(directory / "backup/etcd", directory / "etcd")
        if action == "restore-both-stores":
            self._restore_checkpoint_store()
        self._deployment.minio.start()
        self._deployment.etcd.start()
        for process in [*cluster.get_agents().values(), *cluster.coordinators, *cluster.controllers]:
            process.start()
        if action == "lose-metadata":
            for name in JOBS:
                self._administrator.submit_job(name)
        if action == "restore-both-stores":
            cluster.create_client(timeout_s=120).list_jobs()
            self._observer.restart_followers()

    def _create_backup(self):
        self._backup_time_s = time.time()
        copy_directory(self._directory / "etcd", self._directory / "backup/etcd")
        copy_directory(self._directory / "minio/data", self._directory / "backup/minio")

    def _restore_checkpoint_store(self):
        self._observer.stop_followers()
        copy_directory(self._directory / "backup/minio", self._directory / "minio/data")
        with self._observer.table_lock:
            snapshot = self._observer.query_snapshot()
            snapshot_count = len(self._recording.table_snapshots)
            self._recording.restores.append(Restore(self._backup_time_s, time.time(), snapshot_count, snapshot))
