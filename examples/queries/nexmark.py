"""The Nexmark queries q0 to q22, on a reduced schema. Each has a sink of its name. Updating queries emit upserts.

python examples/queries/generate.py nexmark auctions 300000
streamscale submit examples/queries/nexmark.py -p input=auctions -p queries=q5,q11 --wait
streamscale read nexmark --sink q5
"""

import operator
import re
import time
from functools import cache

from streamscale import Job, MapState, get_context
from streamscale.connectors import JsonLinesSource, ParquetSink

DAY_S, DAY_MS = 86_400, 86_400_000
MAX_AUCTION_S = 8
COUNT = {"state": int, "add": lambda count, _: count + 1, "merge": operator.add}

job = Job("nexmark")
parameters = get_context().parameters


def create_source(topic, **options):
    return JsonLinesSource(f"{parameters['input']}/{topic}", bounded=parameters.get("bounded") != "no", **options)


@cache
def read_topic(topic):
    return job.source(topic, create_source(topic, key="id", time="ts", time_format="ms", max_delay_s=2.5))


def read_bids(key="auction"):
    return read_topic("bid").key_by(key)


def merge_maxima(first, second):
    """Keep the entries whose first element is the highest."""
    highest = max(entry[0] for entry in first + second)
    return [entry for entry in first + second if entry[0] == highest]


def select_maxima(entries, name, size_s):
    """Emit the highest of all entries in each window. Every record has the same key, so they are combined first."""
    maxima = entries.key_by(lambda _: 0).window(
        name,
        size_s=size_s,
        state=list[tuple[int, int, int]],
        add=lambda best, entry: merge_maxima(best, [entry]),
        merge=merge_maxima,
        combine=True,
        result=lambda _, best: sorted(best),
    )
    return maxima.flat_map(f"{name}-entries", lambda best: best)


@cache
def select_winners():
    """Emit the highest valid bid of each auction, once the auction has expired."""

    def build_offer(auction, bid):
        return bid["ts"] <= auction["expires"] and (bid["price"], -bid["ts"], auction["category"], auction["seller"])

    def build_winner(window, best):
        price, negated_ms, category, seller = best[0]
        return {"id": window.key, "price": price, "bid_ms": -negated_ms, "category": category, "seller": seller}

    offers = read_topic("auction").join("offers", read_bids(), within_s=(0, MAX_AUCTION_S), result=build_offer)
    return offers.filter("valid-offers", bool).window(
        "winners",
        gap_s=MAX_AUCTION_S,
        state=list[tuple[int, int, int, int]],
        add=lambda best, offer: [max([*best, offer])],
        merge=max,
        result=build_winner,
    )


def count_distinct(bids, name):
    """Count the bidders and the auctions of each key: in total, and in three ranges of prices."""

    def list_new_counters(bid, context):
        price_bit = 2 if bid["price"] < 10_000 else 4 if bid["price"] < 1_000_000 else 8
        for field in ("bidder", "auction"):
            if not (seen_bits := context.state.get((field, bid[field]), 0)) & price_bit:
                context.state[field, bid[field]] = seen_bits | price_bit
                yield from [f"{field[0]}0"] * (not seen_bits) + [f"{field[0]}{price_bit.bit_length() - 1}"]

    def update_counts(counter, context):
        context.state = context.state or {f"{letter}{rank}": 0 for letter in "ba" for rank in range(4)}
        context.state[counter] += 1
        yield {"group": context.key} | context.state

    counters = bids.process(f"{name}-seen", list_new_counters, state=MapState[tuple[str, int], int], ttl_s=2 * DAY_S)
    return counters.process(name, update_counts, state=dict[str, int], ttl_s=2 * DAY_S)


def build_q0():
    return read_topic("bid")


def build_q1():
    return read_topic("bid").map("q1-convert", lambda bid: bid | {"price": bid["price"] * 908 // 1000})


def build_q2():
    return read_topic("bid").filter("q2-select", lambda bid: bid["auction"] % 123 == 0)


def build_q3():
    people = read_topic("person").filter("q3-states", lambda person: person["state"] in ("OR", "ID", "CA"))
    auctions = read_topic("auction").filter("q3-category", lambda auction: auction["category"] == 10).key_by("seller")
    return people.join(
        "q3-join",
        auctions,
        within_s=(-DAY_S, DAY_S),
        result=lambda person, auction: person | {"auction": auction["id"]},
    )


def build_q4():
    def update_average(winner, context):
        total, count = context.state or (0, 0)
        context.state = total, count = total + winner["price"], count + 1
        yield {"category": context.key, "average": total // count}

    return select_winners().key_by("category").process("q4-average", update_average, state=tuple[int, int])


def build_q5():
    counts = read_bids().window(
        "q5-count", size_s=10, slide_s=2, **COUNT, result=lambda window, count: (count, window.key, window.end_ms)
    )
    maxima = select_maxima(counts, "q5-maximum", size_s=2)
    return maxima.map("q5-format", lambda entry: dict(zip(("count", "auction", "end_ms"), entry, strict=True)))


def build_q6():
    def update_average(winner, context):
        context.state[winner["bid_ms"], winner["id"]] = winner["price"]
        if len(context.state) > 11:
            del context.state[next(iter(context.state))]
        yield {"seller": context.key, "average": sum(context.state.values()) // len(context.state)}

    return select_winners().key_by("seller").process("q6-average", update_average, state=MapState[tuple[int, int], int])


def build_q7():
    entries = read_topic("bid").map("q7-entry", lambda bid: (bid["price"], bid["id"], bid["auction"]))
    return select_maxima(entries, "q7-maximum", size_s=10).map("q7-format", lambda entry: {"id": entry[1]})


def build_q8():
    is_same_window = read_topic("person").join(
        "q8-join",
        read_topic("auction").key_by("seller"),
        within_s=(-10, 10),
        result=lambda person, auction: person["ts"] // 10_000 == auction["ts"] // 10_000,
    )
    sellers = is_same_window.filter("q8-select", bool)
    return sellers.window("q8-distinct", size_s=10, **COUNT, result=lambda window, _: {"id": window.key})


def build_q9():
    return select_winners()


def build_q10():
    bids = read_topic("bid").map("q10-minute", lambda bid: bid | {"minute": bid["ts"] // 60_000})
    archive = ParquetSink(f"{parameters['input']}/archive", columns={"id": int}, partition_by="minute", roll_s=60)
    bids.sink("q10-archive", archive)
    return bids


def build_q11():
    return read_bids("bidder").window(
        "q11-sessions",
        gap_s=10,
        **COUNT,
        result=lambda window, count: {"bidder": window.key, "start_ms": window.start_ms, "count": count},
    )


def build_q12():
    bids = job.source("q12-bid", create_source("bid", key="bidder", max_delay_s=0))
    return bids.window(
        "q12-count", size_s=10, **COUNT, result=lambda window, count: {"bidder": window.key, "count": count}
    )


def build_q13():
    table = job.table("side", JsonLinesSource(f"{parameters['input']}/side"), key="key")
    return read_topic("bid").lookup(
        "q13-lookup",
        table,
        key=lambda bid: bid["auction"] % 10_000,
        result=lambda bid, row: bid | {"value": row["value"]},
    )


def build_q14():
    bids = read_topic("bid").filter("q14-range", lambda bid: 1_000_000 < 0.908 * bid["price"] < 50_000_000)
    return bids.map(
        "q14-compute",
        lambda bid: bid | {"hour": time.gmtime(bid["ts"] // 1000).tm_hour, "count": bid["url"].count("c")},
    )


def build_q15():
    return count_distinct(read_bids(lambda bid: str(bid["ts"] // DAY_MS)), "q15-counts")


def build_q16():
    return count_distinct(read_bids(lambda bid: f"{bid['channel']}/{bid['ts'] // DAY_MS}"), "q16-counts")


def build_q17():
    def update_prices(bid, context):
        count, low, high, total = context.state or (0, bid["price"], bid["price"], 0)
        context.state = count + 1, min(low, bid["price"]), max(high, bid["price"]), total + bid["price"]
        yield dict(zip(("auction", "count", "low", "high", "total"), (bid["auction"], *context.state), strict=True))

    bids = read_bids(lambda bid: f"{bid['auction']}/{bid['ts'] // DAY_MS}")
    return bids.process("q17-prices", update_prices, state=tuple[int, int, int, int], ttl_s=2 * DAY_S)


def build_q18():
    def keep_last(bid, context):
        if context.time_ms >= (context.state or 0):
            context.state = context.time_ms
            yield bid

    return read_bids(lambda bid: f"{bid['bidder']}/{bid['auction']}").process("q18-last", keep_last, state=int)


def build_q19():
    def update_top(bid, context):
        if (top := sorted([*(context.state or []), bid["price"]], reverse=True)[:10]) != context.state:
            context.state = top
            yield {"auction": context.key, "prices": top}

    return read_bids().process("q19-top", update_top, state=list[int])


def build_q20():
    auctions = read_topic("auction").filter("q20-category", lambda auction: auction["category"] == 10)
    return read_bids().join(
        "q20-join", auctions, within_s=(-DAY_S, DAY_S), result=lambda bid, auction: bid | {"seller": auction["seller"]}
    )


def build_q21():
    channel_ids, pattern = {"apple": "0", "google": "1"}, re.compile("[&?]channel_id=([^&]*)")
    return read_topic("bid").map(
        "q21-channel",
        lambda bid: bid | {"channel_id": channel_ids.get(bid["channel"]) or pattern.search(bid["url"])[1]},
    )


def build_q22():
    return read_topic("bid").map(
        "q22-split", lambda bid: bid | dict(zip(("first", "second"), bid["url"].split("/")[3:5], strict=True))
    )


for query in parameters["queries"].split(","):
    globals()[f"build_{query}"]().sink(query)
