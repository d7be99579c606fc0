"""Divides sites into overlapping neighborhoods, over which the observed shaking is reduced.

A neighborhood is the nearest sites around an *anchor*, or in a dense network all sites within a few
kilometers. `points` are the sites' positions as complex km. Tables are padded with the index `len(points)`.
"""

from collections.abc import Sequence

import numpy as np

from quakemesh.seismology.quorum import QUORUM_DISTANCE_KM_MAX, QUORUM_NODE_COUNT, QUORUM_SITE_COUNT
from quakemesh.seismology.types import IndexArray

ANCHOR_SPACING_KM = 2.0

_ANCHOR_COUNT_MAX = 256
_SITE_COUNT, _SAMPLE_COUNT_MAX = 24, 96
_RADIUS_KM_MIN, _RADIUS_KM_MAX = 2.5, 10.0
_STRIP_COUNT, _BLOCK_COUNT, _BLOCK_SIZE_MAX = 8, 64, 12


def list_neighborhoods(points: np.ndarray) -> list[IndexArray]:
    """Return the sites of each neighborhood, nearest first."""
    spacing_km = ANCHOR_SPACING_KM
    while len(anchors := np.unique(np.round(points / spacing_km), return_index=True)[1]) > _ANCHOR_COUNT_MAX:
        spacing_km *= 1.25
    rows = []
    for anchor in anchors:
        distances_km = np.abs(points - points[anchor])
        order = distances_km.argsort(kind="stable")
        dense_count, count_max, quorum_count = distances_km[order].searchsorted(
            [_RADIUS_KM_MIN, _RADIUS_KM_MAX, QUORUM_DISTANCE_KM_MAX], side="right"
        )
        count = max(dense_count, min(_SITE_COUNT, count_max), min(QUORUM_NODE_COUNT + 1, quorum_count))
        rows.append(order[:count].copy())
    return rows


def sample_sites(rows: Sequence[IndexArray], points: np.ndarray) -> IndexArray:
    """Return a table with an even sample of each of `rows`, which begins with its anchor."""
    width = min(_SAMPLE_COUNT_MAX, max(QUORUM_SITE_COUNT, *map(len, rows)))
    table = np.full((len(rows), width), len(points))
    for table_row, row in zip(table, rows, strict=True):
        sample = _sample_evenly(row, width)
        table_row[: len(sample)] = sample
    return table


def group_sites(rows: Sequence[IndexArray], points: np.ndarray) -> IndexArray:
    """Divide each of `rows` into *blocks* of adjacent sites. The axes are the row, the site and the block.

    The nodes that one bus shakes are in few blocks. In a sparse network, a block is one site.
    """
    rows = [_sample_evenly(row, _BLOCK_COUNT * _BLOCK_SIZE_MAX) for row in rows]
    count_max = max(QUORUM_SITE_COUNT, *map(len, rows))
    shape = len(rows), -(-count_max // _BLOCK_COUNT), min(count_max, _BLOCK_COUNT)
    table = np.full(shape, len(points))
    for blocks, row in zip(table, rows, strict=True):
        indexes, sites = np.arange(len(row)), row[points[row].real.argsort(kind="stable")]
        sites = sites[np.lexsort((points[sites].imag, indexes * _STRIP_COUNT // len(row)))]
        block_indexes = indexes * min(len(row), _BLOCK_COUNT) // len(row)
        blocks[indexes - block_indexes.searchsorted(block_indexes), block_indexes] = sites
    return table


def _sample_evenly(row: IndexArray, count_max: int) -> IndexArray:
    if len(row) <= count_max:
        return row
    return np.take(row, np.linspace(0, len(row) - 1, count_max).round().astype(np.int64))
