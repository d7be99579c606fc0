# Measuring who was alarmed

## The problem

In a trial by a model, both gateways were stopped and no page was warned, yet the event's page showed warning times of up to 3.5 s. It knew only when gateways and nodes had the alert.
A receipt from each of 2.1 million residents is no answer: a TLS handshake costs a gateway about 30 alarms, and an aftershock can follow at any time.

## Decisions

The rejected options were argued, not built. [Accuracy](#accuracy) has the comparison with the subscribers' own records.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who tells a page its chance of being sampled? | The heartbeat, at 20 bytes. Each receipt carries its weight, so gateways with different loads give one unbiased estimate. | `settings.json` is read once: the first pages of an empty gateway would all report, for days. Asking at the time costs the handshake that sampling saves. |
| Where does a receipt wait? | On the device. A gateway answers only after the catalog's commit, and a random ID makes the retry safe. | Counters in the gateway die with it, which is when the report matters most. |
| Whose clock? | The device's, converted by one request just before the post. The error is one response's delay. | Sending the receipt's age adds the handshake, 2.5 round trips. A service worker has no heartbeats. |
| When does a service worker send? | At a sync event, a tap, a close or a page load | Waiting inside the push event could hold up the next push, which may be an alarm. That is from memory of Chromium, and was not tested. |
| Who decides that a siren missed an alarm? | The node | The catalog knows only today's configuration, so a siren that was added later would have missed every earlier quake. |
| Where is a siren's start stored? | In its own history | The activity log is one sector, and eight more event IDs do not fit. |
| Authentication of residents' receipts | None; only rates and rows are bounded | A limit for each address must admit a chained gateway's thousands, and so stops nobody. |

## Accuracy

`python -m benchmarks delivery_report` compares the report with the subscribers' own records. Four gateways get the alert up to 3 s apart. For the browsers, each direction has a delay of 50 ms, every clock
is up to an hour wrong, one gateway dies before the quake and another during the receipts. The sirens are those of `quakemesh simulate`, of which 12 lost their power or link. Each row is one run.

| | Receipts | Sounded: report; records | `delay_s` at p50, p90 and p99: report | Records |
|---|--:|--:|---|---|
| 9,000 streams, sampled | 1,405 | 8,641; 9,000 | 0.40, 1.57, 3.04 | 0.39, 1.57, 3.04 |
| Pages in Chromium | 16 | 16; 16 | 0.59, 1.66, 1.67 | 0.48, 1.58, 1.58 |
| Push in Chromium, delayed by up to 33 s | 16 | 15; 15 | 2.16, 33.01, 33.01 | 2.20, 33.05, 33.06 |
| 40 sirens | 28 | 28, and 12 unknown; 40 | 0.18, 0.24, 0.26 | 0.16, 0.21, 0.24 |

A page takes its time after it has drawn the alarm, which on those busy cores was 0.1 s after the sound. The report of a city takes 0.6 s to compute, and is reused for 15 s.

## What the comparison found

The first version tried one gateway for each backoff, alternating between the device's own and a random one. With two of four gateways dead, 16 pages had not all reported after five minutes.
Trying up to four gateways in a row, unless one answers with a refusal, took that to 96 s.
