# An omitted `upsert_on` column got null

- **Found by** an independent check, connectors 11. Three records without the column `region DEFAULT 'eu'` gave three rows with null.
- **Cause.** Every statement listed all conflict columns.
- **Fix.** One with a default is listed only if the record has it. The default may be volatile, so such records are not merged.
- **Test.** `test_omitted_conflict_column_gets_its_default`.
- **Cost.** Such records take one statement each if their other conflict columns are equal.
