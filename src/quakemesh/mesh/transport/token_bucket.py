"""A rate limit on the monotonic clock."""

import math


class TokenBucket:
    __slots__ = ("_burst", "_rate_per_s", "_updated_time", "tokens")

    def __init__(self, rate_per_s: float, burst: float) -> None:
        self._rate_per_s = rate_per_s
        self._burst = burst
        self._updated_time = -math.inf
        self.tokens = burst

    def has_token(self, now: float) -> bool:
        tokens = self.tokens + (now - self._updated_time) * self._rate_per_s
        self.tokens = tokens if tokens < self._burst else self._burst
        self._updated_time = now
        return tokens >= 1

    def take_token(self, now: float) -> bool:
        if not self.has_token(now):
            return False
        self.tokens -= 1
        return True
