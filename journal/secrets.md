# Secrets in errors

## Problem

The viewer token read three passwords: two from psycopg's messages about a malformed DSN, and one from a source line in a
traceback. In one of them the password was quoted alone, without anything around it that looks like a URL.

## Options

| Option | Outcome |
| --- | --- |
| Patterns such as `password=` and `://user:...@` | Misses the password that is quoted alone |
| Replace the values of the job's parameters | Misses a part of a value, a literal in the code and an environment variable |
| Give the viewer no reasons at all | Safe, but the dashboard could not say why a job is stalled |
| A public and a private field in each message | A reason is concatenated and truncated by the worker, the agent, the coordinator and the controller, and is stored in a rescale's record. Each would need both fields |
| Mark text by its origin, inside the string | Chosen |

An exception's message is public only if a `raise` statement in streamscale raised it, and the part that quotes its cause is
judged in the same way. The last frame's module alone is not enough, because a C extension has no frame: librdkafka's errors would
pass for ours. Spans are removed in two places, the HTTP middleware and the log processor. A span that lost its end by truncation
extends to the end of the string.

## Limits

New code that formats a foreign exception with `str` bypasses the marking. Keys and partition names stay public, since finding a bad
record needs them.
