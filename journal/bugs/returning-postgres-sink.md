# A rollback published another database's output again

- **Found by** an independent check, retest1 6. The first table rejected the records of the second version. A regression of `sink-receipts.md`.
- **Cause.** A database at another address counted as a lagging copy if it had any earlier cursor of the sink.
- **Fix.** It needs a cursor of an epoch that the previous destination received.
- **Test.** `test_return_to_an_earlier_database_repeats_no_output_of_the_other`.
- **Cost.** None known.
