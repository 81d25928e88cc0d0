"""Which lock files the running jobs have. Its work follows the changes of their records."""

from streamscale.cluster.records import JobRecord


class LockPrograms:
    def __init__(self) -> None:
        self.paths: dict[str, str] = {}  # by digest: the program of one job that has the lock file
        self._job_paths: dict[str, dict[str, str]] = {}  # by digest and job
        self._digests: dict[str, str] = {}  # by job

    def update_job(self, name: str, record: JobRecord | None) -> None:
        previous = self._digests.pop(name, "")
        digest = record.origin.lock_digest if record and record.desired_state == "running" else ""
        if record and digest:
            self._digests[name] = digest
            self._job_paths.setdefault(digest, {})[name] = record.program.path
        if previous and previous != digest:
            del self._job_paths[previous][name]
        for key in filter(None, {previous, digest}):
            if self._job_paths[key]:
                self.paths[key] = next(iter(self._job_paths[key].values()))
            else:
                del self._job_paths[key], self.paths[key]
