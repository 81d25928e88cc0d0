"""Random operations that have the same result on a collection as on a dictionary or a list."""

from dataclasses import dataclass, field

from streamscale import MapState


@dataclass
class Entry:
    number: int
    history: list[int] = field(default_factory=list)


def list_range(mapping, start, end):
    if isinstance(mapping, MapState):
        return list(mapping.range(start, end))
    return [item for item in sorted(mapping.items()) if start <= item[0] < end]


def change_map(mapping, generator):
    """mapping has int keys and Entry values. Return what the operation has read."""
    key, end, number = generator.randrange(-50, 250), generator.randrange(250), generator.randrange(2**40)
    match generator.randrange(12):
        case 0 | 1:
            mapping.update({generator.randrange(-50, 250): Entry(number) for _ in range(20)})
        case 2:
            mapping[key] = Entry(number)
        case 3 | 4:
            mapping.setdefault(key, Entry(0)).history.append(number)
        case 5:
            return repr([mapping.pop(generator.randrange(250), None) for _ in range(20)])
        case 6:
            return repr(list_range(mapping, key, end)[:30])
        case 7 if isinstance(mapping, MapState):
            mapping.delete_range(key, key + end // 4)
        case 7:
            for each, _ in list_range(mapping, key, key + end // 4):
                del mapping[each]
        case 8:
            histories = [entry.history for _, entry in list_range(mapping, key, end)]
            for history in histories:
                history[:] = [*history[-2:], number]
        case 9 if number % 8 == 0:
            mapping.clear()
    return repr((len(mapping), key in mapping, mapping.get(end), max(mapping, default=None)))


def change_list(elements, generator):
    """elements are Entry values. Return what the operation has read."""
    index, end = (generator.randint(-len(elements), len(elements)) for _ in range(2))
    number = generator.randrange(2**40)
    match generator.randrange(13):
        case 0 | 1:
            elements.extend(Entry(number + each) for each in range(20))
        case 2:
            elements.insert(index, entry := Entry(number))
            elements.insert(end, Entry(0))
            entry.history.append(1)
        case 3 if index < len(elements):
            return repr(elements.pop(index))
        case 4 if index < len(elements):
            elements[index].history.append(number)
        case 5:
            del elements[: number % 10], elements[len(elements) - number % 7 :]
        case 6:
            del elements[index : end : generator.choice([1, 1, -3])]
        case 7:
            elements[index : index + 3] = [Entry(number + each) for each in range(number % 6)]
        case 8:
            for entry in elements:
                entry.number += 1
        case 9:
            elements.sort(key=lambda entry: entry.number % 100)
        case 10 if number % 8 == 0:
            elements.clear()
    return repr((len(elements), elements[index:end:5], elements[-1:]))
