"""Readers and writers of the text formats that users handle."""
