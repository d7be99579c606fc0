"""The load of each role as the city grows, in virtual time."""
