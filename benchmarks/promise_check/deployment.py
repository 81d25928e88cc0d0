"""The system under test: three etcd members, MinIO, PostgreSQL, Kafka, two controllers and three coordinators."""

import os
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from pathlib import Path

from benchmarks.promise_check.disks import mount_disk
from benchmarks.promise_check.network import ROLE_ENVIRONMENT, SERVICE_ADDRESS, create_network, get_address
from benchmarks.promise_check.workload import INITIAL_PARTITION_COUNT, INPUT_TOPIC, NODE_DISK_MB, OUTPUT_TOPIC
from benchmarks.store_brownout import BrownoutProxy
from streamscale.cluster.config import NodeSize
from streamscale.cluster.local import LocalCluster, LocalClusterOptions
from streamscale.cluster.metadata.local_etcd import LocalEtcdCluster
from tests.support.builds import create_next_build
from tests.support.kafka.cluster import KafkaCluster
from tests.support.kafka.installation import install_kafka
from tests.support.services import MinioServer, PostgresServer, run_sql

NODE_SIZE = NodeSize(slot_count=2, memory_mb=4096, disk_mb=NODE_DISK_MB)
COLUMNS = "id bigint, branch integer, count integer, digest bigint"
INSERTION_COLUMNS = "position bigserial, inserted_at_s float8 DEFAULT extract(epoch FROM clock_timestamp())"


@dataclass
class Deployment:
    cluster: LocalCluster
    etcd: LocalEtcdCluster | None
    minio: MinioServer | None
    postgres: PostgresServer
    dsn: str
    input_directory: Path
    output_directory: Path
    kafka: KafkaCluster | None = None
    store_proxy: BrownoutProxy | None = None  # between the roles and MinIO
    next_build: Path | None = None


class RoutedCluster(LocalCluster):
    def start_controller(self):
        process = super().start_controller()
        self.controller_urls[-1] = self.controller_urls[-1].replace(SERVICE_ADDRESS, get_address(process.name))
        self.directory.controller_urls.write_text("\n".join(self.controller_urls))
        return process


def create_tables(postgres):
    """Return the connection string of a new database with the tables of the pipeline job."""
    dsn = postgres.create_database()
    run_sql(dsn, f"CREATE TABLE items ({INSERTION_COLUMNS}, key integer, {COLUMNS}, streamscale_commit text)")
    run_sql(dsn, f"CREATE TABLE totals (key integer PRIMARY KEY, {COLUMNS})")
    return dsn


def allow_node_connections(dsn):
    [(path,)] = run_sql(dsn, "SHOW hba_file")
    Path(path).write_text("host all all 127.0.0.0/8 trust\n")
    run_sql(dsn, "SELECT pg_reload_conf()")


@contextmanager
def start_deployment(directory):
    install_kafka()
    create_network()
    for name in ("minio", "output", "backup"):
        mount_disk(directory / name)
    with ExitStack() as stack:
        minio = MinioServer(directory / "minio")
        os.environ.update(minio.environment)
        etcd, postgres = LocalEtcdCluster(directory / "etcd"), PostgresServer()
        for server, stop in ((minio, minio.stop), (etcd, etcd.stop), (postgres, postgres.remove)):
            server.start()
            stack.callback(stop)
        store_proxy = stack.enter_context(closing(BrownoutProxy(minio.port)))
        dsn = create_tables(postgres)
        allow_node_connections(dsn)
        kafka = stack.enter_context(KafkaCluster(directory / "kafka"))
        for topic in (INPUT_TOPIC, OUTPUT_TOPIC):
            kafka.create_topic(INITIAL_PARTITION_COUNT, name=topic)
        options = LocalClusterOptions(
            metadata_url=etcd.url,
            store_url=minio.create_url(),
            environment=ROLE_ENVIRONMENT | {"AWS_ENDPOINT_URL": f"http://{SERVICE_ADDRESS}:{store_proxy.port}"},
            node_size=NODE_SIZE,
            zones=("a", "b", "c"),
            max_nodes=7,
            controller_count=2,
            coordinator_count=3,
            time_scale=600,
        )
        cluster = stack.enter_context(RoutedCluster(directory / "cluster", options))
        # The cluster version stays, because the checker reads only this build's formats.
        next_build = create_next_build(directory, confirmation_delay_s=86400)
        yield Deployment(
            cluster,
            etcd,
            minio,
            postgres,
            dsn,
            directory / "input",
            directory / "output",
            kafka,
            store_proxy,
            next_build,
        )
