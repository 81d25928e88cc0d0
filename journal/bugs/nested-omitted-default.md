# Removing `omit_defaults` counted as a changed default

- **Found by:** an independent check, r2d 6; a regression of [this fix](changed-legacy-default.md).
- **Symptom:** `submit` refused the removal if a default was itself a Struct with that option.
- **Cause:** The digest was of the encoded default, which depends on the option.
- **Fix:** A second digest covers all fields of the default. A default is unchanged if either digest is.
- **Test:** `test_removal_of_omit_defaults_changes_no_nested_default`.
- **Cost:** 15 bytes for each state field with a default.
