"""The names by which --drop-state selects a field of a state value."""

from typing import NamedTuple

DICTIONARY_POSITIONS = ("key", "value")


class FieldPath(NamedTuple):
    # The operator, then ".field" for each class and "[]" for each container. Several classes can share it.
    short: str
    # The same with each tuple index, "key" or "value" in the brackets, and with each Struct's tag.
    qualified: str

    def __str__(self) -> str:
        return self.short

    def append_field(self, name: str) -> "FieldPath":
        return FieldPath(f"{self.short}.{name}", f"{self.qualified}.{name}")

    def append_element(self, position: int | str = "") -> "FieldPath":
        return FieldPath(f"{self.short}[]", f"{self.qualified}[{position}]")

    def append_tag(self, tag: str) -> "FieldPath":
        """tag is a result of schema.format_tag."""
        unquoted = tag.replace("'", "")
        return FieldPath(self.short, f"{self.qualified}[{unquoted}]") if tag else self
