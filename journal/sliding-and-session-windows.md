# Sliding and session windows

## Problem

Both had to be written from a tumbling window and a key's timer, in 15 to 20 lines that few users would get right.

## Sliding windows

| Option | Result |
| --- | --- |
| A row for each key and window | Not built. Each record would be added `size_s / slide_s` times |
| Panes in a key's page tree | Not built. A pane could not be a collection, and `combine` and the forecast of bursts would need second implementations |
| A row for each key and pane, due at its next window's end (chosen) | It is the tumbling window with another firing step. All panes of a window have one due time and one key hash, so a watermark covers them together |

Panes end at the starts and the ends of windows. The greatest common divisor would give 1 ms panes for a size of 5.001 s.

A result decodes and merges all of its panes, because `merge` may change its arguments. With 360 panes that took about 0.3 ms per result, on a busy machine. Keeping suffix sums would make it constant, but doubles
the state and needs a copy of it for each result; it is not built.

## Sessions

A key has few open sessions, so they are one list with one timer. The coordinator sees an operator with timers, whose in-band watermark decides which records are late.

A timer whose function fails leaves the state unchanged, so a session whose `result` became a dead letter would have blocked the key's later ones. The timer therefore only removes the session and emits it, and
`result` runs afterwards, like a map. Joins do the same.
