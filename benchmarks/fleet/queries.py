"""The expected output of the jobs, in DuckDB's SQL."""

VIEWER_COUNTS = """select title, ts // 10000 * 10000 + 10000 end_ms, count(distinct viewer) viewer_count
    from heartbeats group by all"""
# The expected rows of each job and sink.
QUERIES = {
    ("sessions", "out"): """select viewer, min(ts) start_ms, max(ts) + 20000 end_ms, count(*) event_count from (
        select *, sum(is_first) over (partition by viewer order by ts) session_index from (
            select viewer, ts, (ts - lag(ts, 1, 0) over (partition by viewer order by ts) >= 20000)::int is_first
            from heartbeats)) group by viewer, session_index""",
    ("qoe", "out"): """select cdn || '|' || title cdn_title, ts // 10000 * 10000 + 10000 * i end_ms,
        count(*) event_count, sum(buffering_ms) buffering_ms from heartbeats, range(1, 7) panes(i) group by all""",
    ("dedup", "out"): "select distinct event_id, ts from heartbeats",
    ("adjoin", "out"): """select s.play_id, s.ts + 15001 end_ms, count(a.ts) ad_count
        from starts s left join ads a on s.play_id = a.play_id and a.ts between s.ts and s.ts + 15000 group by all""",
    ("enrich", "out"): """select play_id, s.ts, revision
        from starts s asof left join catalog c on s.title = c.title and s.ts >= c.ts""",
    ("viewers", "out"): VIEWER_COUNTS,
    ("viewers", "top"): f"""select end_ms, list(title order by viewer_count desc, title)[:5] titles
        from ({VIEWER_COUNTS}) group by all""",
}
