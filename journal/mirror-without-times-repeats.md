# A mirror without times repeats a generation of a log with a header

- **Found by:** an independent check's random rotations (r2c), with another seed.
- **Symptom:** A log with a one-line header, and some generations without records, is rotated with `create`, and mirrored with `rsync -r --delete`.
  During a stop, `cp -r` replaces the directory. Up to three generations were read twice, in 47 of 75 runs; 85c4b5f did so in 46 of 75.
- **Cause:** Not determined.
- **Fix:** None yet.
- **Test:** None of this trigger. The known issue "A mirror can repeat a generation" has tests of two others.
