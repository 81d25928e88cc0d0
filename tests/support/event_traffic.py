"""Seeded records with a hot key, pauses, equal times and disorder."""

import random

START_MS, MAX_DELAY_S = 1_700_000_000_000, 2.0


def generate_rows(seed, count=300, key_count=12):
    """Return (key, time_ms, record) in arrival order. A record is (time_ms, its number)."""
    generator, time_ms, rows = random.Random(seed), START_MS, []
    for number in range(count):
        time_ms += generator.choices([0, 1, 100, 500, 7000], [2, 2, 10, 5, 0.5])[0]
        rows.append(("hot" if generator.random() < 0.4 else generator.randrange(key_count), time_ms, (time_ms, number)))
    return sorted(rows, key=lambda row: row[1] + generator.randrange(round(MAX_DELAY_S * 1000)))
