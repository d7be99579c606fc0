"""The organizer's tools: the network's key, its members, enrollment and roster publication."""
