"""Passes an operator's output to the next operators, in this worker or over an exchange."""

from collections.abc import Iterable

from streamscale.engine.exchange.messages import PeerMessage, Records
from streamscale.engine.operators.base import Operator
from streamscale.engine.operators.step import OperatorStep
from streamscale.engine.worker.dead_letters import complete_dead_letter
from streamscale.engine.worker.environment import WorkerEnvironment
from streamscale.engine.worker.key_functions import may_modify_records, replace_keys
from streamscale.engine.worker.tasks import (
    Epoch,
    TaskQueue,
)
from streamscale.records.ordering import (
    OrderedBatch,
)
from streamscale.records.result_copies import copy_result_batch, has_exclusive_records
from streamscale.records.sizes import estimate_bytes


class OutputSender:
    def __init__(self, environment: WorkerEnvironment, tasks: TaskQueue) -> None:
        self._environment = environment
        self._tasks = tasks

    def send_output(self, output: OrderedBatch | None, epoch: Epoch, step: OperatorStep) -> None:
        """Complete the operator's part of epoch."""
        plan, counters = epoch.plan.operators[step.operator_index], epoch.meter.counters[step.operator_index]
        epoch.unprocessed_count -= 1
        counters.records_out += len(output or ())
        vertices, step.input_snapshot = self._environment.job.vertices, None
        is_exclusive = False
        if output and output.is_exclusive:
            is_exclusive = not any(edge.get_keys and may_modify_records(edge.get_keys) for edge in plan.outputs)
            output.is_exclusive = False  # The receiver's functions may keep its records.
        outputs = [
            replace_keys(output, edge.get_keys, vertices[edge.operator_index], step, len(plan.outputs) > 1)
            if output and edge.get_keys
            else output or None
            for edge in plan.outputs
        ]
        counters.dead_letter_count += len(step.dead_letters)
        if step.dead_letters:
            epoch.dead_letters += [complete_dead_letter(letter, plan.name) for letter in step.dead_letters]
            epoch.done.output_load += estimate_bytes(step.dead_letters) / self._environment.memory_budget.epoch_bytes
        messages: list[tuple[str, PeerMessage]] = []
        for edge, keyed in zip(plan.outputs, outputs, strict=True):
            records = keyed.mark_branch(step.operator_index, edge.branch_rank) if keyed else None
            if records and edge.is_right_side:
                records = records.mark_right_side()
            operator = vertices[step.operator_index].implementation
            has_batch_function = isinstance(operator, Operator) and operator.has_batch_function
            if edge.shuffle is None or (
                records
                and len(outputs) == 1
                and not has_batch_function
                and edge.shuffle.has_only_receiver(epoch.plan.addresses[self._environment.slot])
                and (is_exclusive or has_exclusive_records(records.batch))
            ):
                inbox = self._tasks.inboxes[epoch.command.epoch, edge.operator_index]
                inbox.message_count += 1
                if records:
                    inbox.uncopied_count += len(records) if edge.shuffle else 0
                    if has_batch_function:
                        records = OrderedBatch(copy_result_batch(records.batch), records.positions, records.paths)
                    inbox.local_batches.append(records)
                continue
            messages += edge.shuffle.build_messages(epoch.command.attempt, epoch.command.epoch, records)
        self.send_messages(messages, epoch)

    def send_messages(self, messages: Iterable[tuple[str, PeerMessage]], epoch: Epoch) -> None:
        own_address = epoch.plan.addresses[self._environment.slot]
        remote_messages: list[tuple[str, PeerMessage]] = []
        for address, message in messages:
            if address == own_address and isinstance(message, Records):
                self._tasks.receive_message(message)
            else:
                remote_messages.append((address, message))
        if remote_messages:
            self._environment.send(remote_messages)
