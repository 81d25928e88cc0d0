"""DuckDB references for examples/queries, and a run of those jobs through a rescale and a crash."""

import runpy
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import duckdb
import pyarrow as pa

DIRECTORY = Path(__file__).parents[2] / "examples" / "queries"
GENERATOR = runpy.run_path(str(DIRECTORY / "generate.py"))


class Reference(NamedTuple):
    sql: str
    key_column_count: int = 0  # of a query that emits upserts
    is_summed: bool = False  # its windows are in processing time, so only each key's total is defined


def build_session_sql(table, key, gap_ms, columns):
    return f"""
        with marked as (
            select *, coalesce(ts - lag(ts) over (partition by {key} order by ts) >= {gap_ms}, true)::int is_first
            from {table}
        ), numbered as (select *, sum(is_first) over (partition by {key} order by ts) session_index from marked)
        select {key}, min(ts) start_ms, {columns} from numbered group by {key}, session_index"""


def build_distinct_sql(group):
    ranges = ["true", "price < 10000", "price >= 10000 and price < 1000000", "price >= 1000000"]
    counts = [
        f"count(distinct {field}) filter ({condition}) {field[0]}{rank}"
        for field in ("bidder", "auction")
        for rank, condition in enumerate(ranges)
    ]
    return f'select {group} "group", {", ".join(counts)} from bid group by all'


_WINNERS = """(
    select a.id, a.category, a.seller, b.price, b.ts bid_ms
    from auction a join bid b on a.id = b.auction and b.ts between a.ts and a.expires
    qualify row_number() over (partition by a.id order by price desc, b.ts) = 1)"""
_CLICKS = """select i.id impression, c.id click
    from impressions i {} join clicks c on i.viewer = c.viewer and c.ts between i.ts and i.ts + 60000"""
REFERENCES = {
    "nexmark": {
        "q0": Reference("select id, price from bid"),
        "q1": Reference("select id, price * 908 // 1000 price from bid"),
        "q2": Reference("select id from bid where auction % 123 = 0"),
        "q3": Reference(
            """select p.id, a.id auction from person p join auction a on p.id = seller
            where category = 10 and state in ('OR', 'ID', 'CA')"""
        ),
        "q4": Reference(f"select category, sum(price) // count(*) average from {_WINNERS} group by all", 1),
        "q5": Reference(
            """select * from (
                select auction, (ts // 2000 + step) * 2000 end_ms, count(*) count
                from bid, range(1, 6) steps(step) group by all
            ) qualify count = max(count) over (partition by end_ms)"""
        ),
        "q6": Reference(
            f"""select seller, sum(price) // count(*) average from (
                select * from {_WINNERS} qualify row_number() over (partition by seller order by bid_ms desc) <= 11
            ) group by all""",
            1,
        ),
        "q7": Reference("select id from bid qualify price = max(price) over (partition by ts // 10000)"),
        "q8": Reference(
            "select distinct p.id from person p join auction a on p.id = seller and p.ts // 10000 = a.ts // 10000"
        ),
        "q9": Reference(f"select id, price, bid_ms from {_WINNERS}"),
        "q10": Reference("select id, ts // 60000 as minute from bid"),
        "q11": Reference(build_session_sql("bid", "bidder", 10_000, "count(*) count")),
        "q12": Reference("select bidder, count(*) count from bid group by all", is_summed=True),
        "q13": Reference("select id, value from bid join side on auction % 10000 = key"),
        "q14": Reference(
            """select id, len(url) - len(replace(url, 'c', '')) count from bid
            where 0.908 * price > 1000000 and 0.908 * price < 50000000"""
        ),
        "q15": Reference(build_distinct_sql("(ts // 86400000)::text"), 1),
        "q16": Reference(build_distinct_sql("channel || '/' || (ts // 86400000)"), 1),
        "q17": Reference(
            "select auction, count(*) count, min(price) low, max(price) high, sum(price) total from bid group by all", 1
        ),
        "q18": Reference("select bidder, auction, arg_max(id, ts) id from bid group by all", 2),
        "q19": Reference("select auction, max(price, 10) prices from bid group by all", 1),
        "q20": Reference("select b.id, seller from bid b join auction a on b.auction = a.id where category = 10"),
        "q21": Reference(
            """select id, case channel when 'apple' then '0' when 'google' then '1'
            else split_part(url, 'channel_id=', 2) end channel_id from bid"""
        ),
        "q22": Reference("select id, split_part(url, '/', 4) as first, split_part(url, '/', 5) as second from bid"),
    },
    "telemetry": {
        "sessions": Reference(
            build_session_sql(
                "heartbeats",
                "viewer",
                30_000,
                "max(ts) end_ms, sum(buffering_ms) / sum(buffering_ms + playing_ms) ratio",
            )
        ),
        "concurrent_viewers": Reference(
            """select title, (ts // 10000 + step) * 10000 end_ms, count(distinct viewer) viewer_count
            from heartbeats, range(1, 7) steps(step) group by all"""
        ),
        "ad_join": Reference(_CLICKS.format("inner")),
        "ad_outcomes": Reference(_CLICKS.format("left")),
        "enrich": Reference(
            "select h.id, c.tier from heartbeats h asof left join catalog c on h.title = c.title and h.ts >= c.ts"
        ),
        "deduplicate": Reference("select distinct id from heartbeats"),
        "unique_viewers": Reference(
            "select title, count(distinct viewer) viewer_count from heartbeats group by all", 1
        ),
        "top_titles": Reference(
            """select * from (select ts // 60000 * 60000 start_ms, title, count(*) count from heartbeats group by all)
            qualify row_number() over (partition by start_ms order by count desc, title) <= 10"""
        ),
        "hot_key": Reference(
            "select title, ts // 10000 * 10000 start_ms, sum(buffering_ms) total from heartbeats group by all"
        ),
    },
}


class QueryInput:
    def __init__(self, job, event_count, seed=7):
        self.job = job
        self.topics = GENERATOR["generate_topics"](job, event_count, seed)
        self._database = duckdb.connect(config={"threads": 1})
        for topic, arrivals in self.topics.items():
            self._database.register(topic, pa.Table.from_pylist([record for _, record in arrivals]))

    def split_by_time(self, part_count):
        """Yield the records of each topic that arrive in one period. The first has the tables whole."""
        times_ms = [arrivals[index][0] for arrivals in self.topics.values() for index in (0, -1)]
        start_ms, span_ms = min(times_ms), max(times_ms) + 1 - min(times_ms)
        for index in range(part_count):
            yield {
                topic: [
                    record
                    for time_ms, record in arrivals
                    if index == (topic not in GENERATOR["TABLES"]) * ((time_ms - start_ms) * part_count // span_ms)
                ]
                for topic, arrivals in self.topics.items()
            }

    def verify_output(self, query, records):
        """Return the number of rows."""
        reference = REFERENCES[self.job][query]
        relation = self._database.sql(reference.sql)
        rows = [tuple(record[column] for column in relation.columns) for record in records]
        if reference.is_summed:
            totals = Counter()
            for key, count in rows:
                totals[key] += count
            rows = totals.items()
        elif reference.key_column_count:
            rows = {row[: reference.key_column_count]: row for row in rows}.values()
        actual, expected = Counter(map(repr, rows)), Counter(map(repr, relation.fetchall()))
        missing, extra = list(expected - actual), list(actual - expected)
        assert expected and not (missing or extra), f"{query}: lacks {len(missing)}: {missing[:3]}; extra: {extra[:3]}"
        return expected.total()
