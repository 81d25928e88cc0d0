# An exchange ran `__post_init__` again

- **Found by:** an independent check, r3j 6 and 8.
- **Symptom:** An attribute's appended element was lost, and a nested amount was 30000 instead of 300. The fix's tests also showed that
  `sort_by_time` failed for a `Struct` with an undeclared attribute, and that a forward edge separated an index from the items of its field.
- **Cause:** msgspec unpickles a `Struct` by calling its constructor, and omits `__dict__`.
- **Fix:** The `Struct` is allocated with `PyType_GenericAlloc`, as msgspec does itself, and gets its fields and `__dict__`. If an attribute is not a scalar, the `Struct` is
  pickled by itself with the memo, which keeps references between its parts, and the sender checks that it loads.
- **Open:** If that fails, or it has a sentinel, the constructor runs as before. Omitting the attribute or refusing the record [failed working jobs](struct-derived-attributes.md).
  Nothing shows which of the other attributes the rebuilt one refers to, so replacing them can break it.
- **Test:** `test_exchange_keeps_an_attribute_that_changed_after_construction`, `test_nested_field_is_converted_once`, `test_attributes_still_refer_to_the_parts_of_their_struct`
- **Cost:** A second pickling and loading for such a `Struct`. An attribute that refers to a lookup table is now copied with it.
