"""Starts and stops machines with the user's shell commands."""

import asyncio
import os
import signal
import tempfile
from contextlib import suppress

from streamscale.cluster.config import CommandProviderConfig
from streamscale.cluster.providers.base import NodeProvider, ProviderError, ZoneChoice
from streamscale.redaction import mark_private

MAX_CONCURRENT_COMMANDS = 64
REPORTED_OUTPUT_BYTES = 1000


class CommandProvider(NodeProvider):
    def __init__(self, config: CommandProviderConfig) -> None:
        self._config = config
        self._semaphore = asyncio.Semaphore(MAX_CONCURRENT_COMMANDS)

    async def start_node(self, node_id: str, choice: ZoneChoice) -> None:
        async with self._semaphore:
            await self._run_command("start", self._config.start_command, node_id, choice.zone)

    async def stop_node(self, node_id: str) -> None:
        async with self._semaphore:
            await self._run_command("stop", self._config.stop_command, node_id)

    async def _run_command(self, action: str, command: str, node_id: str, zone: str = "") -> None:
        description, timeout_s = f"the {action} command for {node_id}", self._config.command_timeout_s
        # Output goes to a file: a background process that the command leaves would keep a pipe open.
        with tempfile.TemporaryFile() as output:
            process = await asyncio.create_subprocess_shell(
                command,
                stdin=asyncio.subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env={**os.environ, "STREAMSCALE_NODE_ID": node_id, "STREAMSCALE_ZONE": zone},
                start_new_session=True,
            )
            try:
                exit_status = await asyncio.wait_for(process.wait(), timeout_s)
            except TimeoutError:
                raise ProviderError(f"{description} did not exit within {timeout_s:g} s") from None
            finally:
                if process.returncode is None:
                    with suppress(ProcessLookupError):
                        os.killpg(process.pid, signal.SIGKILL)
                    await process.wait()
            if exit_status:
                output.seek(max(0, output.tell() - REPORTED_OUTPUT_BYTES))
                text = output.read().decode(errors="replace").strip()
                raise ProviderError(f"{description} exited with status {exit_status}: {mark_private(text)}")
