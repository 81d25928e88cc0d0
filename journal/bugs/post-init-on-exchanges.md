# An exchange runs `__post_init__` again (open)

- **Found by:** an independent check, r3j 6 and 8.
- **Symptom:** An attribute's appended element is lost, and a nested amount is 30000 instead of 300. The tests of the attempt also showed that `map` separates an attribute from the field that it refers to.
- **Cause:** msgspec unpickles a `Struct` by calling its constructor, and omits `__dict__`. `map` copies each field and attribute by itself.
- **Tried:** Passing `__dict__` [failed jobs whose attributes cannot be pickled](struct-derived-attributes.md). A second attempt allocated the `Struct` with `PyType_GenericAlloc`, restored its fields and `__dict__`,
  and called the constructor only if pickle refused an attribute. An independent check, r4a 3, showed what that broke, and it is undone too. An object that `__post_init__` looks up was copied,
  so `event.plan is PAID` became false, and a reference to a table of 5,000 entries cost 4,400 µs per copy instead of 9.
- **Test:** `test_exchange_keeps_an_attribute_that_changed_after_construction`, `test_nested_field_is_converted_once` and `test_attributes_still_refer_to_the_parts_of_their_struct` are among the expected failures.
  `test_objects_that_post_init_looks_up_are_not_copied` shows the regression.
