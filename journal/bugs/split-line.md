# A split line in a rotated file became two dead letters

Found by an independent check, files 14: a block-buffered writer completed a line more than 5 s after the rotation.

Cause: a rotated file was final after 5 s without a write, even while its writer had it open.
Fix: a file that ends inside a line is not final while a read lease shows a writer.

Test: `test_split_line_waits_until_its_writer_closes_the_file`. Cost: such a file stays unfinished, so its deletion during a stop fails the job.
