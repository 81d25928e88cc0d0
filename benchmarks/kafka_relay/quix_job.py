"""examples/kafka_relay in Quix Streams, with exactly-once. Usage: quix_job.py SERVERS INPUT OUTPUT STATE_DIRECTORY"""

import sys

from quixstreams import Application

servers, input_topic, output_topic, state_directory = sys.argv[1:]


def count_heartbeat(heartbeat, state):
    state.set("count", count := state.get("count", 0) + 1)
    return {**heartbeat, "count": count}


application = Application(
    servers,
    consumer_group=input_topic,
    auto_offset_reset="earliest",
    processing_guarantee="exactly-once",
    commit_interval=1,  # streamscale's default checkpoint interval
    state_dir=state_directory,
    loglevel="WARNING",
)
heartbeats = application.dataframe(application.topic(input_topic))
heartbeats.apply(count_heartbeat, stateful=True).to_topic(application.topic(output_topic))
application.run()
