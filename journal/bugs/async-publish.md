# A custom sink's `async def publish` published nothing

- **Found by** an independent check, connectors 13. The job was `running` with 0 of 20 records published.
- **Cause.** The publisher discarded the coroutine, and counted the part as published.
- **Fix.** An awaitable or a generator as the result stalls the job with that cause. Corrected code then gets all of the output.
- **Test.** `test_part_is_not_published_by_a_method_whose_body_has_not_run`.
- **Cost.** None.
