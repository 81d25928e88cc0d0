# The keys `None` and `"null"` became one in JSON

- **Found by:** an independent check, a lead of t3b.
- **Symptom:** `read` and the sinks left out one of the two values.
- **Cause:** Converted keys were collected in a dictionary.
- **Fix:** Both are written, as `1` and `"1"` already were, and as `json.dumps` does.
- **Test:** `test_dictionary_keys_with_the_same_json_text_keep_both_values`
- **Cost:** The object has a repeated name, of which most parsers keep the last.
