"""A table from a real broker, on real processes."""

from streamscale.autoscaler.settings import JobSettings
from tests.support.cluster import OutputReader, rescale_and_wait, start_cluster, submit_file
from tests.support.query_runs import kill_workers
from tests.support.waiting import wait_until

JOB = """
from streamscale import Job, get_context
from streamscale.connectors import KafkaSource

parameters, job = get_context().parameters, Job("prices")
prices = job.table("prices", KafkaSource(parameters["servers"], parameters["prices"]), key="item")
orders = job.source("orders", KafkaSource(parameters["servers"], parameters["orders"], key="item"))
orders.key_by().lookup("lookup", prices, result=lambda order, row: [order["item"], row and row["price"]]).sink("output")
"""


def test_table_loads_first_takes_tombstones_and_survives_a_rescale_and_a_crash(kafka, tmp_path):
    prices, orders, producer = kafka.create_topic(2), kafka.create_topic(), kafka.create_producer()
    expected = {}

    def set_prices(changes):
        for item, price in changes.items():
            value = price and f'{{"item": {item}, "price": {price}}}'
            producer.produce(prices, value, str(item), partition=item % 2)
        assert producer.flush(60) == 0
        expected.update(changes)

    def look_up_items(items):
        count = len(output.read_records())
        kafka.produce_values(orders, [{"item": item} for item in items], producer)
        wait_until(lambda: len(output.read_records()) >= count + len(items))
        return dict(output.read_records()[count:])

    set_prices(dict.fromkeys(range(20_000), 1))
    set_prices({0: None, 19_999: 2})
    items = [*range(20), 19_999]
    kafka.produce_values(orders, [{"item": item} for item in items], producer)
    (tmp_path / "job.py").write_text(JOB)
    with start_cluster(tmp_path, max_nodes=2) as cluster:
        client, parameters = cluster.create_client(60), {"servers": kafka.servers, "prices": prices, "orders": orders}
        name = submit_file(client, tmp_path / "job.py", parameters, settings=JobSettings(paused=True))
        output = OutputReader(client, name, "output")
        wait_until(lambda: len(output.read_records()) == len(items))
        assert dict(output.read_records()) == {item: expected[item] for item in items}
        set_prices({0: 3, 1: None})
        wait_until(lambda: look_up_items([0, 1]) == {0: 3, 1: None})
        rescale_and_wait(client, name, {"lookup": 3, "prices": 2})
        assert look_up_items(items) == {item: expected[item] for item in items}
        kill_workers(cluster)
        assert look_up_items(items) == {item: expected[item] for item in items}
