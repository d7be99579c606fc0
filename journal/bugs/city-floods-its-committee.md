# Whole tiers of a city addressed its five committee homes

- **Found by:** the run of [`disaster` with 38,000 nodes](disaster-at-city-density.md), and then a model's review of the code with runs in virtual time.
- **Symptom:** With three members and a fifth of the city off, aggregators sent the other members up to 23,000 probes a second before any quake, and an alert 5 s after the power returned left after 2.45 s. After an emergency alert, ordinary nodes sent 31,000.
- **Cause:** Eight rules let a tier address the committee, and most began when it was already late. A poll made every aggregator probe it. Every receiver of an unconfirmed emergency certificate probed it twice a second, and every receiver of a
  confirmed one offered it six digests. Aggregators used the members as relays for their failed peers. Each differing digest drew an inventory. A member probed up to 128 homes a second even for an alert that it trusted.
- **Fix:** In a network of over 200 members, only associators, committee candidates and gateways address the committee (`LocalMember.may_address_committee`). The others ask the tier above, and get [signed notices](aggregators-vouched-for-a-forged-alert.md) from it.
  They also take turns to ask the committee, 200 a second for the whole network, because a node may be the only one that reaches the majority. Answers to digests share one bucket.
- **Not done:** Limiting the committee's answers. A withheld answer is a timeout, and a timeout makes four keys sufficient.
- **Cost:** In a city, a lone ordinary node that bridges two sides has its turn within an alert's 30 s in about one case of six. With a city's share of turns, such a node among 60 was still found by the upper roles' indirect probes (4 of 4 seeds); no larger network was tried. The members still get proposals and shaking reports from every district: about 220 datagrams a second each with 38,000 nodes, a quarter of an uplink in acknowledgements.
- **Measurements:** [City load](../city-load.md).
- **Tests:** `tests/mesh/test_city_load.py`.
