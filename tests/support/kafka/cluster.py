"""Apache Kafka in KRaft mode on loopback, and the clients with which tests fill and read its topics."""

import base64
import itertools
import json
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewPartitions, NewTopic, OffsetSpec

from streamscale.cluster.server_process import ServerProcess, allocate_port
from streamscale.transport.certificates import create_certificates
from tests.support.kafka.installation import install_kafka
from tests.support.waiting import wait_until

TIMEOUT_S = 90
USER_NAME, PASSWORD = "tester", "test-password"
SMALL_JVM_OPTIONS = ("-Xmx384m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData")
BROKER_PROPERTIES = {
    "process.roles": "broker,controller",
    "controller.listener.names": "CONTROLLER",
    "listener.security.protocol.map": "CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL",
    "log.dirs": "data",
    "auto.create.topics.enable": "false",
    "offsets.topic.num.partitions": 1,
    "transaction.state.log.num.partitions": 3,
    "log.index.size.max.bytes": 1 << 20,
    "log.cleaner.dedupe.buffer.size": 4 << 20,
    "log.cleaner.backoff.ms": 200,
    "log.initial.task.delay.ms": 0,
    "log.retention.check.interval.ms": 200,
    "num.io.threads": 2,
    "num.network.threads": 2,
    "broker.heartbeat.interval.ms": 500,
    "broker.session.timeout.ms": 4000,
    "initial.broker.registration.timeout.ms": 300_000,
    "unclean.leader.election.interval.ms": 500,
}


class KafkaBroker:
    def __init__(self, directory, java_command, properties):
        directory.mkdir(parents=True)
        (directory / "server.properties").write_text("".join(f"{name}={value}\n" for name, value in properties.items()))
        self._directory, self._java_command = directory, java_command
        self.process = None

    def format_storage(self, cluster_id):
        arguments = ["kafka.tools.StorageTool", "format", f"--cluster-id={cluster_id}", "--config=server.properties"]
        result = subprocess.run([*self._java_command, *arguments], cwd=self._directory, capture_output=True, text=True)
        assert result.returncode == 0, result.stdout + result.stderr[-2000:]

    def start(self):
        command = [*self._java_command, "kafka.Kafka", "server.properties"]
        self.process = ServerProcess(command, self._directory / "kafka.log")

    def kill(self):
        if self.process:
            self.process.stop()


class KafkaCluster:
    """Each broker is also a controller. `brokers` is keyed by node ID.

    With is_secure, `secure_servers` requires the login of `secure_config`, whose user has only the ACLs that a test
    creates. `servers` needs no login.
    """

    def __init__(self, directory, broker_count=1, is_secure=False, jvm_options=SMALL_JVM_OPTIONS):
        node_ids = range(1, broker_count + 1)
        addresses, controllers = ({each: f"127.0.0.1:{allocate_port()}" for each in node_ids} for _ in range(2))
        self.servers = ",".join(addresses.values())
        shared = BROKER_PROPERTIES | {
            "controller.quorum.voters": ",".join(f"{each}@{address}" for each, address in controllers.items()),
            "default.replication.factor": broker_count,
            "offsets.topic.replication.factor": broker_count,
            "transaction.state.log.replication.factor": broker_count,
            "transaction.state.log.min.isr": broker_count // 2 + 1,
            "min.insync.replicas": broker_count // 2 + 1,
        }
        secure_listener = ""
        if is_secure:
            self.secure_servers = f"127.0.0.1:{allocate_port()}"
            secure_listener = f",SASL_SSL://{self.secure_servers}"
            shared |= self._configure_security(directory / "certificates")
        java_command = ["java", *jvm_options, "-cp", f"{install_kafka()}/*"]
        self.brokers = {}
        for node_id in node_ids:
            listeners = f"PLAINTEXT://{addresses[node_id]},CONTROLLER://{controllers[node_id]}{secure_listener}"
            properties = shared | {"node.id": node_id, "listeners": listeners}
            self.brokers[node_id] = KafkaBroker(directory / f"broker-{node_id}", java_command, properties)
        self._config = {"bootstrap.servers": self.servers, "log_level": 0, "reconnect.backoff.max.ms": 500}
        self._topic_numbers = itertools.count()

    def __enter__(self):
        cluster_id = base64.urlsafe_b64encode(uuid.uuid4().bytes).decode().rstrip("=")
        with ThreadPoolExecutor() as executor:
            list(executor.map(lambda broker: broker.format_storage(cluster_id), self.brokers.values()))
        self.admin = AdminClient(self._config)
        self.start_brokers()
        return self

    def __exit__(self, *_):
        del self.admin
        for broker in self.brokers.values():
            broker.kill()

    def start_brokers(self):
        """Start those that are not running, and wait until all replicas are in sync."""
        for broker in self.brokers.values():
            if not (broker.process and broker.process.is_running()):
                broker.start()
        self.wait_for_metadata(
            lambda metadata: (
                [broker.process.verify_running() for broker in self.brokers.values()]
                and len(metadata.brokers) == len(self.brokers)
                and all(
                    len(partition.isrs) == len(partition.replicas) and partition.leader > 0
                    for topic in metadata.topics.values()
                    for partition in topic.partitions.values()
                )
            )
        )

    def stop_broker(self, node_id):
        """Kill it, and wait until the others have noticed."""
        self.brokers[node_id].kill()
        self.wait_for_metadata(lambda metadata: node_id not in metadata.brokers)

    def wait_for_metadata(self, condition):
        """Return the first truthy result of condition(ClusterMetadata)."""

        def check_metadata():
            with suppress(KafkaException):
                return condition(self.admin.list_topics(timeout=2))

        return wait_until(check_metadata, TIMEOUT_S, "Kafka's metadata", interval_s=0.1)

    def get_leader(self, topic, partition=0):
        return self.wait_for_metadata(lambda metadata: max(0, metadata.topics[topic].partitions[partition].leader))

    def create_topic(self, partition_count=1, config=None, name=None, replicas=None):
        """Return the topic's name. replicas lists the node IDs of each partition."""
        name = name or f"topic{next(self._topic_numbers)}"
        options = {"replica_assignment": replicas} if replicas else {}
        topic = NewTopic(name, partition_count, config=config or {}, **options)
        self.admin.create_topics([topic])[name].result(TIMEOUT_S)
        self._wait_for_partitions(name, partition_count)
        return name

    def add_partitions(self, topic, partition_count):
        self.admin.create_partitions([NewPartitions(topic, partition_count)])[topic].result(TIMEOUT_S)
        self._wait_for_partitions(topic, partition_count)

    def delete_topic(self, topic):
        self.admin.delete_topics([topic])[topic].result(TIMEOUT_S)
        self.wait_for_metadata(lambda metadata: topic not in metadata.topics)

    def query_offset(self, topic, partition=0, position="latest"):
        """Return the "earliest" offset, or the "latest" one without regard to open transactions."""
        request = {TopicPartition(topic, partition): getattr(OffsetSpec, position)()}

        def request_offset():
            with suppress(KafkaException):
                (future,) = self.admin.list_offsets(request, request_timeout=5).values()
                return future.result().offset >= 0 and future.result()

        return wait_until(request_offset, TIMEOUT_S, f"an offset of {topic}").offset

    def create_producer(self, transactional_id=None, **config):
        config = self._config | {"enable.idempotence": True, "linger.ms": 1} | config
        producer = Producer(config | ({"transactional.id": transactional_id} if transactional_id else {}))
        producer.list_topics(timeout=TIMEOUT_S)  # Without it, the first message takes a second.
        if transactional_id:
            producer.init_transactions(TIMEOUT_S)
        return producer

    def produce_values(self, topic, values, producer=None, partition=0, **message_options):
        """A value that is neither bytes nor None is sent as JSON. message_options are those of Producer.produce."""
        producer, errors = self.create_producer() if producer is None else producer, []
        for value in values:
            content = value if isinstance(value, bytes | None) else json.dumps(value)
            options = {"partition": partition, "on_delivery": lambda error, _: errors.append(error)}
            producer.produce(topic, content, **options, **message_options)
        assert producer.flush(TIMEOUT_S) == 0 and not any(errors), errors

    def read_messages(self, topic, isolation_level="read_committed"):
        """Return the messages by partition and offset, once the transactions that are open now have ended."""
        numbers = self.wait_for_metadata(
            lambda metadata: topic in metadata.topics and metadata.topics[topic].partitions
        )
        end_offsets, messages = {number: self.query_offset(topic, number) for number in numbers}, []
        config = {"group.id": "test", "enable.auto.commit": False, "enable.partition.eof": True}
        config |= {"isolation.level": isolation_level, "auto.offset.reset": "earliest", "fetch.wait.max.ms": 20}

        def consume_messages():
            for message in consumer.consume(10_000, 0.02):
                number, error = message.partition(), message.error()
                if not error:
                    messages.append(message)
                elif error.code() == KafkaError._PARTITION_EOF and message.offset() >= end_offsets.get(number, 0):
                    end_offsets.pop(number, None)
            return not end_offsets

        with closing(Consumer(self._config | config)) as consumer:
            consumer.assign([TopicPartition(topic, number, 0) for number in numbers])
            wait_until(consume_messages, TIMEOUT_S, f"the end of {topic}", interval_s=0)
        return sorted(messages, key=lambda message: (message.partition(), message.offset()))

    def read_records(self, topic):
        return [json.loads(message.value()) for message in self.read_messages(topic)]

    def _wait_for_partitions(self, topic, partition_count):
        self.wait_for_metadata(
            lambda metadata: topic in metadata.topics and len(metadata.topics[topic].partitions) == partition_count
        )
        for number in range(partition_count):
            self.query_offset(topic, number)

    def _configure_security(self, directory):
        """Set secure_config, and return the broker's properties."""
        tls = create_certificates(directory).tls
        (directory / "keystore.pem").write_text(Path(tls.key_file).read_text() + Path(tls.certificate_file).read_text())
        self.secure_config = {
            "security.protocol": "SASL_SSL",
            "ssl.ca.location": tls.ca_file,
            "sasl.mechanism": "PLAIN",
            "sasl.username": USER_NAME,
            "sasl.password": PASSWORD,
        }
        login = f'org.apache.kafka.common.security.plain.PlainLoginModule required user_{USER_NAME}="{PASSWORD}";'
        return {
            "ssl.keystore.type": "PEM",
            "ssl.keystore.location": directory / "keystore.pem",
            "sasl.enabled.mechanisms": "PLAIN",
            "listener.name.sasl_ssl.plain.sasl.jaas.config": login,
            "authorizer.class.name": "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
            "super.users": "User:ANONYMOUS",
        }
