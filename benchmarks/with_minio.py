"""Start a temporary MinIO server, and run a command with `--store URL` appended and the server's credentials.

python -m benchmarks.with_minio streamscale bench scenarios/state-move.toml --output state-move
"""

import argparse
import json
import math
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import ExitStack, closing
from pathlib import Path

from benchmarks.store_brownout import BrownoutProxy
from streamscale.transport.proxy import TcpProxy
from tests.support.services import MinioServer
from tests.support.tools import extend_path

BURST_S = 0.002  # hides the overshoot of sleep(), so that one connection can use the whole bandwidth


class SlowLink:
    """Delays GET requests, and gives the chunks of all connections and both directions one bandwidth, in turns."""

    def __init__(self, latency_s, bytes_per_s, unlimited_bytes):
        self._latency_s = latency_s
        self._bytes_per_s = bytes_per_s
        self._unlimited_bytes = unlimited_bytes
        self._lock = threading.Lock()
        self._idle_at_s = 0.0
        self._bytes_by_second = Counter()

    def delay_chunk(self, chunk):
        if chunk.startswith(b"GET "):
            time.sleep(self._latency_s)
        with self._lock:
            self._unlimited_bytes -= len(chunk)
            if self._unlimited_bytes >= 0:
                return False
            sent_at_s = self._idle_at_s = max(self._idle_at_s, time.monotonic()) + len(chunk) / self._bytes_per_s
            self._bytes_by_second[int(sent_at_s)] += len(chunk)
        time.sleep(max(0, sent_at_s - time.monotonic() - BURST_S))
        return False

    def list_rates_mb_s(self):
        seconds = range(min(self._bytes_by_second, default=0), max(self._bytes_by_second, default=0))
        return [round(self._bytes_by_second[second] / 1e6, 1) for second in seconds]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--read-latency-ms", type=float, default=0, help="added to each GET request")
    parser.add_argument("--bandwidth-mb-s", type=float, default=math.inf, help="for reads and writes together")
    parser.add_argument("--unlimited-mb", type=float, default=0, help="passed before the limit, for the initial state")
    parser.add_argument("--brownout", action="store_true", help="writes have a p99 of 3 s, and 10%% of requests fail")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    link = SlowLink(arguments.read_latency_ms / 1000, arguments.bandwidth_mb_s * 1e6, arguments.unlimited_mb * 1e6)
    extend_path()
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        server = MinioServer(Path(directory))
        server.start()
        try:
            environment = os.environ | server.environment
            if arguments.brownout:
                brownout = stack.enter_context(closing(BrownoutProxy(server.port)))
                stack.enter_context(brownout.degrade_store())
                stack.callback(lambda: print(json.dumps({"store_request_count": brownout.request_count.value})))
                environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{brownout.port}"
            elif arguments.read_latency_ms or arguments.bandwidth_mb_s < math.inf:
                proxy = TcpProxy(server.port, lambda: link.delay_chunk)
                environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{proxy.port}"
            return subprocess.run([*arguments.command, "--store", server.create_url()], env=environment).returncode
        finally:
            server.stop()
            if rates_mb_s := link.list_rates_mb_s():
                print(json.dumps({"store_mb_by_second": rates_mb_s}))


if __name__ == "__main__":
    sys.exit(main())
