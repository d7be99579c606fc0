"""Hypothesis strategies derived from the message definitions, so that they cover every new field."""

from hypothesis import strategies as st
from msgspec import inspect

_LENGTH_MAX = 6


def build_strategy(value_type, overrides=None):
    """`overrides` maps a struct type or a field name to a function that replaces its default strategy."""
    return _build_type_strategy(inspect.type_info(value_type), overrides or {})


def _apply_override(overrides, key, strategy):
    return overrides[key](strategy) if key in overrides else strategy


def _build_type_strategy(info, overrides):
    match info:
        case inspect.StructType():
            fields = [
                _apply_override(overrides, field.name, _build_type_strategy(field.type, overrides))
                for field in info.fields
            ]
            return _apply_override(overrides, info.cls, st.tuples(*fields).map(lambda row: info.cls(*row)))
        case inspect.UnionType():
            return st.one_of([_build_type_strategy(member, overrides) for member in info.types])
        case inspect.VarTupleType():
            items = _build_type_strategy(info.item_type, overrides)
            sizes = {"min_size": info.min_length or 0, "max_size": info.max_length or _LENGTH_MAX}
            return st.lists(items, **sizes).map(tuple)
        case inspect.IntType():
            minimum = -(2**63) if info.ge is None else info.ge
            maximum = info.le or (info.lt or 2**64) - 1
            return st.integers(max(minimum, 0), 16) | st.integers(minimum, maximum) | st.just(maximum)
        case inspect.FloatType():
            return st.floats(info.ge, info.le)
        case inspect.BytesType():
            return st.binary(min_size=info.min_length or 0, max_size=info.max_length)
        case inspect.StrType():
            return st.from_regex(info.pattern)
        case inspect.LiteralType():
            return st.sampled_from(info.values)
        case inspect.EnumType():
            return st.sampled_from(info.cls)
        case inspect.BoolType():
            return st.booleans()
        case inspect.NoneType():
            return st.none()
    raise TypeError(f"no strategy for {info}")


@st.composite
def mutate_bytes(draw, data):
    """Replace one short range of `data` with arbitrary bytes."""
    start = draw(st.integers(0, len(data)))
    return data[:start] + draw(st.binary(max_size=9)) + data[start + draw(st.integers(0, 9)) :]
