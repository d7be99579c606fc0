# A short manual, and one command for the benchmarks

## The problem

The manual had 39 pages and 67,000 words, and three quarters of the README were known issues. Limits stood on at least eight pages. Many figures were of release 0.1.0 or 0.2.0, and a reader could not tell which.
The benchmarks had 89 entry points, in three styles of invocation.

## The manual

| Option | Result |
|---|---|
| Tighten every page | The pages were already dense, so this gives telegraphic prose. Not tried. |
| Move the mesh's timers into docstrings | The constants already stand there with their reasons. Not tried. |
| Keep what a user or a new engineer acts on, and move timers and earlier figures to the journal | Chosen |

The manual now has 28 pages and about 29,000 words, and the README 500. About 16,000 words of rules and figures went to [details](details), and about 4,000 to the files of their subjects, so a third of the cut is a move.
`limits.md` has all limits, and `performance.md` the measurements. A rate of an open bug that was not measured again keeps a dagger instead of being dropped, since a limit without its rate says little.

A review that followed the new pages and compared them with the old ones found five wrong statements, among them an example that no longer parsed, and about twenty lost facts, such as the gateways' sizing. They were restored.

## The terms

| Term | Kept for | Its other meanings became |
|---|---|---|
| Witness | A candidate that confirms the committee's epoch | *Observer*: a node whose silence counts against a quake |
| Relay | A member that forwards datagrams | *Distribute*, for certificates; *chained*, for gateways |
| Quorum | Four picks from three sites | *Majority*, for the committee |
| Standby | A spare candidate of a role | *Backup*, for a page's second stream |

The names of outside things stay: a relay module, a chip's standby mode, and PostgreSQL's standby.

## The command

`python -m benchmarks` finds every module that defines `main` or a Typer `app`, from the source text. A table of names would go stale, and importing every module would need JAX, Matplotlib and PyOcto to print the list.
Nine benchmarks moved from argparse to Typer. The modules keep their paths, because tests import them.
