"""Web Push, for phones whose page is closed."""
