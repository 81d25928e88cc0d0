# A second copy of an archive counted as a new generation

- **Found by:** an independent check, r2c 4.
- **Symptom:** A generation was read twice, with a warning, after `zcat app.jsonl.2.gz > app.jsonl.2` and a rotation during a stop,
  or if a mirror without times wrote `.2.gz` over 5 s before it replaced `.1.gz`.
- **Cause:** [The rule for equal generations](equal-generations.md) accepted any newer file with a name of the same format.
- **Fix:** The rule applies only if the names agree: the file shares its name with no other generation, and its date is later, or its counter lower, than that of every older one.
  Other equal archives count as copies, as they did before the rule. The rule itself stays, because it prevents a silent loss.
- **Test:** `test_second_copy_of_an_archive_is_not_read`.
- **Cost:** With rising counters, an equal generation that is compressed before the job opens it is skipped again. Its directory equals that of the slow mirror.
