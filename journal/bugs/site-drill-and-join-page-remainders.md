# A drill of chosen sites says little about them, and smaller faults of the pages

**Found by:** the tester of the console and the join page (a model), and the project's trial with a new user. **Open,** with no attempt yet.

- `drill --site` reports success for a site without a siren, because the roster lists no sirens. The catalog's health reports do.
- The console's page of such a drill names no site, because the certificate has only their digests.
- The join page offers the file for a made-up or used code. The node's log then gives the cause.

Those three are expected failures in `tests/administration/test_open_bugs.py`. These cosmetic ones have none:

- The event's map ignores the epicenter when it fits the view, and cuts off the delivery grid.
- The join page refuses a pasted pair of coordinates in parentheses, or while Longitude is filled. Without a map, its blank grid says "Tap your building".
- A token of spaces closes the console's dialog with no message.
