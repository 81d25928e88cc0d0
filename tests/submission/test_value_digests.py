import sys

import pyarrow
import pytest

from streamscale.submission.function_slices import CodeAnalysis
from streamscale.submission.function_source import is_job_code


def test_class_of_an_installed_package_is_not_job_code_even_if_its_module_is_not_registered(monkeypatch):
    for name in ("pyarrow", "pyarrow.lib"):
        monkeypatch.delitem(sys.modules, name, raising=False)
    assert not is_job_code(pyarrow.Array)


class Settings(dict):
    __getattr__ = dict.__getitem__


class LazyClient:
    __slots__ = ()

    def __getattr__(self, name):
        raise RuntimeError("setup has not run")


@pytest.mark.parametrize("value", [type(pyarrow.Array.cast), Settings(), LazyClient()], ids=["cython", "dict", "lazy"])
def test_object_with_unusual_attributes_is_described(value):
    assert CodeAnalysis().values.describe_value(value) == CodeAnalysis().values.describe_value(value)


def test_entries_of_a_dictionary_with_attribute_access_are_compared():
    values = CodeAnalysis().values
    assert values.describe_value(Settings(field="user")) != values.describe_value(Settings(field="title"))


def test_package_that_is_installed_outside_the_site_directories_is_not_job_code(tmp_path, monkeypatch):
    (tmp_path / "targeted-1.0.dist-info").mkdir()
    (tmp_path / "targeted.py").write_text("")
    monkeypatch.syspath_prepend(tmp_path)
    assert not is_job_code(__import__("targeted"))
