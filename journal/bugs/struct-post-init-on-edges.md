# An edge applied a `Struct`'s `__post_init__` again

- **Found by:** a review.
- **Symptom:** A field that `__post_init__` multiplied by 100 was multiplied again at each exchange.
- **Cause:** msgspec unpickles a `Struct` by calling its constructor.
- **Fix:** The fields are restored afterwards, as for held records. msgspec has no way to skip the call, so it can still raise, or change an object inside a field.
- **Test:** `test_post_init_does_not_change_a_struct_again`
- **Cost:** A Python call for each pickled class instance.
