"""The fitted model: a mean of small neural networks. `benchmarks.decision.fit` writes its weights."""

from functools import cache
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from quakemesh.seismology.association.wave import compute_logistic
from quakemesh.seismology.types import FloatArray

WEIGHTS_PATH = Path(__file__).with_name("weights.json")
CODA_WEIGHTS_PATH = Path(__file__).with_name("coda_weights.json")
CODA_FEATURE_NAME = "earlier_recency"
"""The weights of `CODA_WEIGHTS_PATH` apply to the candidates for which this feature is not 0."""


class Model(NamedTuple):
    """Features are clipped to `limits`, the range of the training set, and then scaled to [-1, 1].

    Each of `layers` has the axes network, input and output. Its last input is the bias.
    """

    feature_names: list[str]
    limits: FloatArray
    layers: list[FloatArray]

    def compute_log_odds(self, features: FloatArray) -> FloatArray:
        """Return for each row of `features` the log odds of a quake against each class of noise alone."""
        lowest, highest = self.limits
        inputs = (2 * (features - lowest) / (highest - lowest) - 1).clip(-1, 1)
        for layer in self.layers:
            outputs = inputs @ layer[:, :-1] + layer[:, -1:]
            inputs = outputs * compute_logistic(outputs)
        log_odds: FloatArray = outputs.mean(axis=0)
        return log_odds


@cache
def load_model(path: Path = WEIGHTS_PATH) -> Model:
    fields = msgspec.json.decode(path.read_bytes())
    limits = fields["limits"]
    return Model(list(limits), np.array(list(limits.values())).T, list(map(np.array, fields["layers"])))
