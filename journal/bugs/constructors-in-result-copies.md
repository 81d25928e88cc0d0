# The copy of a result ran constructors again

- **Found by:** an independent check, r3f 4.
- **Symptom:** Over a forward edge, an `int` subclass was multiplied again, and an exception in a dataclass had its message twice.
- **Cause:** `copy_result` pickled instances, and unpickling calls `__new__`, or the class.
- **Fix:** `copy_instance` shares the objects for which that would run a Python constructor from outside the standard library, as 0.4 did, and copies the rest.
  Such an object must not be reused if it is mutable, and an exchange still calls its constructor.
- **Test:** `test_copy_calls_no_constructor_of_the_job`
- **Cost:** A cached lookup for each instance.
