# Many small growing files made a listing quadratic

- **Found by:** an independent check, r4e 1. It was a regression of [the report of omitted names](header-and-omitted-names.md).
- **Symptom:** With 2,000 growing files of at most 8 KiB, records waited up to 12 s, and the job was lagging.
- **Cause:** Each changed small file examined the name of every entry of the listing.
- **Fix:** The listing is indexed once by name and original names, and a file examines only the entries under its name.
- **Test:** `test_search_for_omitted_copies_is_linear_in_the_file_count`.
- **Cost:** One more pass over a listing in which a small file has changed.
