# A double tap lost a resident's home, and other faults of the page's input

**Found by:** a tester in the role of a resident (a model), in Chromium. **Tests:** `tests/gateway/test_page_input.py`.

| Symptom | Cause | Fix |
|---|---|---|
| Saving "School" twice moved the unnamed home there. | Saving clears the name, so the second save had none. | A save without a name at a named place changes nothing. A request for the location keeps the name of its tap. |
| A double tap on Remove removed two places. | The next row moved under the finger. | After the places change, a tap within 700 ms and 30 px of the last is ignored. The click's count is not used, since it need not rise on a touch screen. |
| A pasted pair was refused. | The last longitude was still in its field. | A pair replaces it. Clearing both fields at each save was tried, but a resident could then not correct a hemisphere. |
| Editing the places repeated a dismissed alarm. | Alarmed places were recorded by exact name, and a lone unnamed one not at all. | They are recorded by name in any case, and by location. |
| Enter or Space at "Tap for sound" did nothing. | Only a click enabled the sound. | Any key but Escape does. |
| The last place could not be removed. | It had no button. | It has one, which also ends the push subscription. |
| At 320 px and 150% text, Dismiss covered the countdown's label, and text showed below it. | Sizes ignored the places' lines. | Those lines and the number follow the screen's height, and the button covers the padding below it. The latter was checked only by eye. |

**Cost:** Two deliberate removals at one spot must be 0.7 s apart. A place within 200 m of an alarmed one does not sound by itself. There is still no undo.
