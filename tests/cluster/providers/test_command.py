import shlex

import pytest

from streamscale.cluster.config import CommandProviderConfig
from streamscale.cluster.providers.base import ProviderError, ZoneChoice
from streamscale.cluster.providers.command import CommandProvider
from streamscale.redaction import redact_text, reveal_text


async def test_commands_get_the_node_id_as_text(tmp_path):
    path = f'{shlex.quote(str(tmp_path))}/"$STREAMSCALE_NODE_ID"'
    provider = CommandProvider(CommandProviderConfig(start_command=f"touch {path}", stop_command=f"rm -f {path}"))
    await provider.start_node("node; $(exit 1)", ZoneChoice())
    assert [item.name for item in tmp_path.iterdir()] == ["node; $(exit 1)"]
    await provider.stop_node("node; $(exit 1)")
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize("zone", ["east 1", ""])
async def test_start_command_gets_the_requested_zone_instead_of_the_controllers(tmp_path, monkeypatch, zone):
    monkeypatch.setenv("STREAMSCALE_ZONE", "west")
    command = f'printf %s "$STREAMSCALE_ZONE" > {shlex.quote(str(tmp_path))}/zone'
    provider = CommandProvider(CommandProviderConfig(start_command=command, stop_command="true"))
    await provider.start_node("node", ZoneChoice(zone))
    assert (tmp_path / "zone").read_text() == zone


@pytest.mark.parametrize(
    ("command", "timeout_s", "expected"),
    [("echo no capacity >&2; exit 3", 60, "status 3: no capacity"), ("sleep 600", 0.1, "did not exit within")],
)
async def test_failure_names_its_cause(command, timeout_s, expected):
    config = CommandProviderConfig(start_command=command, stop_command="true", command_timeout_s=timeout_s)
    with pytest.raises(ProviderError) as raised:
        await CommandProvider(config).start_node("node", ZoneChoice())
    assert expected in reveal_text(str(raised.value))
    assert "no capacity" not in redact_text(str(raised.value))
