"""Records the lines of one `streamscale read --follow`."""

import re
import threading
import time

import msgspec

from benchmarks.promise_check.recording import AbandonedOutput


def get_epoch(line):
    return msgspec.json.decode(line)["epoch"]


class Follower:
    """A new start, after a restore, prints the retained output again. Old lines that it replaces become abandoned."""

    def __init__(self, start_reader, output, has_retention, log_path):
        self._log_path = log_path
        self._start_reader = start_reader
        self._output = output
        self._has_retention = has_retention

    def start(self):
        self.has_output = False
        self._log_path.touch()
        self._log_offset = self._log_path.stat().st_size
        self.process = self._start_reader()
        self._thread = threading.Thread(target=self._record_lines)
        self._thread.start()

    def stop(self):
        with self.process:
            self.process.kill()
            self._thread.join()

    def _record_lines(self):
        output, index = self._output, 0
        for line in self.process.stdout:
            if not line.endswith(b"\n"):  # stop interrupted it
                return
            if self._has_retention and not self.has_output:
                index = sum(get_epoch(old_line) < get_epoch(line) for old_line in output.followed)
            elif self._has_retention and index < len(output.followed) and line != output.followed[index]:
                index = self._skip_expired_lines(index, get_epoch(line))
            self.has_output = True
            if index < len(output.followed) and line != output.followed[index]:
                output.abandoned.append(AbandonedOutput(index, output.followed[index:], output.received_at_s[index]))
                del output.followed[index:], output.received_at_s[index:]
            if index == len(output.followed):
                output.received_at_s.append(time.time())
                output.followed.append(line)
            index += 1

    def _skip_expired_lines(self, index, next_epoch):
        """Return the index after the old lines that the reader has reported as expired. check_retention checks them."""
        log = self._log_path.read_bytes()[self._log_offset :]
        epochs = map(int, re.findall(rb"retention has deleted the output up to epoch (\d+)\n", log))
        expired_epoch = max((epoch for epoch in epochs if epoch < next_epoch), default=0)
        count = sum(get_epoch(line) <= expired_epoch for line in self._output.followed[index:])
        if count:
            self._output.expired.append((time.time(), self._output.followed[index : index + count]))
        return index + count
