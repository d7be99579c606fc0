// Which gateways a page's two streams use. `simulation/cluster/gateway_choice.py` is the port for simulated residents.

// As in `gateway/partners.py`.
const PARTNER_OFFSETS = [0.13, 0.38, 0.71];
// After this many failures in a row, a stream tries its preferred gateway again, which is empty if it has restarted.
const RETURN_FAILURE_COUNT = 3;

/** Return the URLs of the gateways that watch number `index` of `siblings`, and so should hold its pages' backups. */
function listPartners(domains, siblings, index) {
  const partners = [];
  for (const others of domains.filter((gateways) => gateways !== siblings)) {
    const { length } = others;
    for (let position = Math.floor((index * length) / siblings.length); position < ((index + 1) * length) / siblings.length; position++) {
      partners.push(...PARTNER_OFFSETS.map((offset) => others[(position + Math.floor(offset * length)) % length].url));
    }
  }
  return partners;
}

/** Return the gateways in this page's order of preference, which is random, so that no balancer is needed. */
export function rankGateways(settings, ownUrl) {
  const shuffle = (items) =>
    items.map((item) => [Math.random(), item]).sort(([a], [b]) => a - b).map(([, item]) => item);
  const build = (url, domain) => ({ url: url.replace(/\/$/, ""), domain });
  const domains = (settings.domain ?? []).map(({ name, urls }) => urls.map((url) => build(url, name)));
  const listed = domains.flatMap((gateways) =>
    gateways.map((gateway, index) => ({ ...gateway, partners: listPartners(domains, gateways, index) })));
  if (listed.length > 0) return shuffle(listed);
  // All gateways can share one list.
  const backupUrls = settings.backup_urls.filter((url) => new URL(url).href !== ownUrl);
  return [".", ...shuffle(backupUrls)].map((url) => build(url, null));
}

/** Stream 0 is the first, and stream 1 its backup. They are in different domains if there are two. */
export class GatewayChoice {
  /** By stream, the gateway that it holds or is trying. */
  current;
  /** By stream, the failures since it last got an answer. The loss of its connection is the first. */
  failureCounts = [0, 0];
  #ranking;
  /** The ranking, with the gateways that failed last at its end. */
  #order;
  #failed = new Set();
  #hasDomains;

  constructor(ranking) {
    this.#ranking = this.#order = ranking;
    this.#hasDomains = ranking.some(({ domain }) => domain !== ranking[0].domain);
    this.current = [ranking[0]];
    if (ranking.length > 1) this.current.push(this.findPreferred(1));
  }

  /** Whether stream 0 has failed to connect again, and not only lost its connection. */
  get isFirstDown() {
    return this.failureCounts[0] > 1;
  }

  isAllowed(index, gateway) {
    const other = this.current[1 - index];
    return this.#hasDomains ? gateway.domain !== other.domain : gateway !== other;
  }

  findPreferred(index) {
    const allowed = this.#ranking.filter((gateway) => this.isAllowed(index, gateway));
    return (index === 1 && this.#findPartner(index, allowed)) || allowed[0];
  }

  /** Return another gateway than the stream's own, or undefined. */
  findAlternative(index) {
    const count = this.failureCounts[index];
    const preferred = count > 0 && count % RETURN_FAILURE_COUNT === 0 && this.findPreferred(index);
    if (preferred && preferred !== this.current[index]) return preferred;
    const others = this.#order.filter((gateway) => gateway !== this.current[index] && this.isAllowed(index, gateway));
    return this.#findPartner(index, others.filter((gateway) => !this.#failed.has(gateway))) ?? others[0];
  }

  /** Return the first of `gateways` with which the backup's gateway would watch that of the first stream. */
  #findPartner(index, gateways) {
    const [first, backup] = this.current;
    return gateways.find((item) => (index === 0 ? item.partners?.includes(backup.url) : first.partners?.includes(item.url)));
  }

  /** The rest of its domain may have failed too. */
  recordFailure(failed) {
    this.#failed.add(failed);
    if (this.current.includes(failed)) this.failureCounts[this.current.indexOf(failed)]++;
    const getRank = (gateway) => (gateway === failed ? 2 : Number(gateway.domain === failed.domain));
    this.#order = [...this.#order].sort((a, b) => getRank(a) - getRank(b));
  }

  /** Return whether a full gateway may refuse the stream. Otherwise it closes another page's backup. */
  isSpare(index, hasOtherStream) {
    return hasOtherStream || (index === 1 && !this.isFirstDown);
  }

  /** Return the parameters that tell a gateway when to serve the stream. */
  formatRole(index) {
    const { url, domain } = this.current[0];
    return index === 0 ? "" : `&backup=true${domain === null ? "" : `&first_url=${encodeURIComponent(url)}`}`;
  }
}
