"""Wheels that a test builds, so that it needs no package index."""

import zipfile


def write_wheel(directory, name, version, files=None):
    """By default the package is one module that has its VERSION."""
    directory.mkdir(exist_ok=True)
    prefix = f"{name}-{version}.dist-info"
    files = (files or {f"{name}.py": f"VERSION = {version!r}"}) | {
        f"{prefix}/METADATA": f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n",
        f"{prefix}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
    }
    files[f"{prefix}/RECORD"] = "".join(f"{path},,\n" for path in [*files, f"{prefix}/RECORD"])
    with zipfile.ZipFile(directory / f"{name}-{version}-py3-none-any.whl", "w") as wheel:
        for path, content in files.items():
            wheel.writestr(path, content)
