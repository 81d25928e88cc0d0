"""A real Prometheus that scrapes one Flink TaskManager."""

import contextlib
import json

from streamscale.cluster.server_process import ServerProcess, allocate_port


@contextlib.contextmanager
def run_prometheus(directory):
    """Yield its URL, and the Flink configuration that exposes the metrics to it."""
    directory.mkdir(parents=True)
    ports, address = [allocate_port(), allocate_port()], f"127.0.0.1:{allocate_port()}"
    scrape_config = {"job_name": "flink", "static_configs": [{"targets": [f"127.0.0.1:{port}" for port in ports]}]}
    config = {"global": {"scrape_interval": "1s"}, "scrape_configs": [scrape_config]}
    (directory / "prometheus.yml").write_text(json.dumps(config))
    command = [
        "prometheus",
        "--config.file=prometheus.yml",
        "--storage.tsdb.path=data",
        f"--web.listen-address={address}",
    ]
    server = ServerProcess(command, directory / "prometheus.log")
    flink_config = {
        "metrics.reporter.prometheus.factory.class": "org.apache.flink.metrics.prometheus.PrometheusReporterFactory",
        "metrics.reporter.prometheus.port": ",".join(map(str, ports)),
    }
    try:
        yield f"http://{address}", flink_config
    finally:
        server.stop()
