import random

import pytest

from streamscale.engine.collections import tree as tree_module
from streamscale.engine.collections.pages import PageCache
from streamscale.engine.collections.subkeys import build_subkey_codec
from streamscale.engine.collections.tree import KeyHeader, PageTree


def draw_subkey(generator):
    return bytes(generator.choices(b"\1\2ab\xfe", k=generator.choice([1, 2, 3, 4, 5, 5, 5, 80])))


@pytest.mark.usefixtures("small_pages")
@pytest.mark.parametrize("seed", range(8))
def test_tree_equals_a_sorted_dictionary_and_frees_all_pages(seed):
    generator, pages, expected = random.Random(seed), PageCache(), {}
    pages.is_undoable = True
    tree, max_height = PageTree(KeyHeader(), pages, 0), 0
    for _ in range(60):
        saved = tree.header.__copy__(), dict(expected), dict(pages._pages)
        for _ in range(generator.randrange(60)):
            subkey, high = sorted([draw_subkey(generator), draw_subkey(generator)])
            if (draw := generator.random()) < 0.7:
                value = bytes(generator.choices(b"\0\1\xfe\xff", k=generator.choice([0, 2, 2, 2, 5, 100])))
                assert tree.put_value(subkey, value) == (subkey not in expected)
                expected[subkey] = value
            elif draw < 0.99:
                subkey = generator.choice([*expected, subkey])
                assert tree.delete_value(subkey) == (expected.pop(subkey, None) is not None)
            else:
                tree.delete_range(subkey, high)
                expected = {key: value for key, value in expected.items() if not subkey <= key < high}
            assert tree.get_value(high) == expected.get(high)
        max_height = max(max_height, tree.header.height)
        if generator.random() < 0.3:
            tree.undo_changes()
            tree, expected = PageTree(saved[0], pages, 0), saved[1]
            assert pages._pages == saved[2]
        tree.commit_changes()
        for low, high in ((b"\1", b"\xff"), sorted([draw_subkey(generator), draw_subkey(generator)])):
            entries = sorted(item for item in expected.items() if low <= item[0] < high)
            assert list(tree.iterate_entries(low, high)) == tree.list_entries(low, high) == entries
            assert list(tree.iterate_entries(low, high, reverse=True)) == entries[::-1]
    for subkey, _ in tree.iterate_entries(b"\1", b"\xff", reverse=bool(seed % 2)):
        assert tree.delete_value(subkey) and expected.pop(subkey) is not None
    tree.commit_changes()
    assert max_height >= 3 and (expected, pages._pages, tree.header.root) == ({}, {}, tree_module.EMPTY_PAGE)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("entry_count", [0, 20, 2000])
def test_ranges_are_listed_and_trimmed_with_and_without_pages(seed, entry_count):
    generator, tree = random.Random(seed), PageTree(KeyHeader(), PageCache(), 0)
    expected = {draw_subkey(generator): bytes(generator.choices(b"\0\1\xfe\xff", k=3)) for _ in range(entry_count)}
    for subkey, value in expected.items():
        tree.put_value(subkey, value)
    for _ in range(8):
        low, high = sorted(generator.choice([*expected, draw_subkey(generator), b"a"]) for _ in range(2))
        assert tree.list_entries(low, high) == sorted(item for item in expected.items() if low <= item[0] < high)
        expected = {subkey: value for subkey, value in expected.items() if not low <= subkey < high}
        following = min([subkey for subkey in expected if subkey >= high], default=b"")
        assert tree.find_subkey(high) == following
        tree.delete_range(low, high)
        has_range = any(subkey.startswith(low[:1]) and subkey < high for subkey in expected)
        assert tree.may_have_range(low[:1], high) == (has_range or tree.header.height > 0)
        assert tree.list_entries(b"\1", b"\xff") == sorted(expected.items())


@pytest.mark.usefixtures("small_pages")
def test_run_is_inserted_across_the_bounds_of_leaves():
    tree, subkeys = PageTree(KeyHeader(), PageCache(), 0), [b"%03d" % each for each in range(200)]
    tree.insert_run(subkeys, subkeys)
    tree.delete_range(subkeys[50], subkeys[150])
    tree.insert_run(subkeys[50:150], subkeys[50:150])
    assert list(map(tree.get_value, subkeys)) == subkeys == [subkey for subkey, _ in tree.iterate_entries(b"0", b"9")]


@pytest.mark.parametrize(("order", "min_page_bytes"), [("ascending", 3400), ("descending", 2000), ("random", 2400)])
def test_pages_stay_large_while_a_tree_grows_and_shrinks(order, min_page_bytes):
    tree, subkeys = PageTree(KeyHeader(), pages := PageCache(), 0), [b"%08d" % each for each in range(20_000)]
    shuffled = random.Random(0).sample(subkeys, len(subkeys))
    for subkey in {"ascending": subkeys, "descending": subkeys[::-1], "random": shuffled}[order]:
        tree.put_value(subkey, b"value")
    sizes = list(map(len, pages._pages.values()))
    assert max(sizes) <= tree_module.MAX_PAGE_BYTES and sum(sizes) > min_page_bytes * len(sizes)
    for subkey in shuffled[1000:]:
        tree.delete_value(subkey)
    tree.commit_changes()
    assert sum(map(len, pages._pages.values())) > 700 * len(pages._pages)


@pytest.mark.parametrize(
    ("key_type", "keys"),
    [
        (int, [-(2**63), -256, -1, 0, 1, 15, 16, 255, 256, 2**63, 2**64 - 1]),
        (str, ["", "\0", "\0\0", "\1", "\2", "\2\3", "\3", "a", "a\0", "ab", "é", "\uffff", "😀"]),
        (bytes, [b"", b"\0", b"\2\3", b"a", b"\x80", b"\xff", b"\xff\0"]),
        (tuple[str, int], [("", 5), ("\0", -1), ("a", -1), ("a", 0), ("a\0", 0), ("a\1", 0), ("ab", 0)]),
    ],
)
def test_subkeys_sort_like_their_keys(key_type, keys):
    codec = build_subkey_codec(key_type)
    subkeys = list(map(codec.encode_key, keys))
    assert keys == sorted(keys) == list(map(codec.decode_key, sorted(subkeys)))
    assert not {0, 0xFF}.intersection(b"".join(subkeys))
