// Which gateways a page's two streams use. `simulation/cluster/gateway_choice.py` is the port for simulated residents.

/**
 * Return the gateways in this page's order of preference, which is random, so that no balancer is needed.
 * It begins with one gateway of each domain. Those are partners, which watch one another (`PageConfig.list_partner_urls`).
 */
export function rankGateways(settings, ownUrl) {
  const shuffle = (items) =>
    items.map((item) => [Math.random(), item]).sort(([a], [b]) => a - b).map(([, item]) => item);
  const build = (url, domain) => ({ url: url.replace(/\/$/, ""), domain });
  const domains = (settings.domain ?? []).map(({ name, urls }) => urls.map((url) => build(url, name)));
  if (domains.length > 0) {
    const [first, ...others] = shuffle(domains.flat());
    const siblings = domains.find((gateways) => gateways.includes(first));
    const point = (siblings.indexOf(first) + Math.random()) / siblings.length;
    const partners = new Set(domains.map((gateways) => gateways[Math.floor(point * gateways.length)]));
    return [first, ...others.sort((a, b) => partners.has(b) - partners.has(a))];
  }
  // All gateways can share one list.
  const backupUrls = settings.backup_urls.filter((url) => new URL(url).href !== ownUrl);
  return [".", ...shuffle(backupUrls)].map((url) => build(url, null));
}

/** Stream 0 is the first, and stream 1 its backup. They are in different domains if there are two. */
export class GatewayChoice {
  /** By stream, the gateway that it holds or is trying. */
  current;
  #ranking;
  /** The ranking, with the gateways that failed last at its end. */
  #order;
  #hasDomains;

  constructor(ranking) {
    this.#ranking = this.#order = ranking;
    this.#hasDomains = ranking.some(({ domain }) => domain !== ranking[0].domain);
    this.current = [ranking[0]];
    if (ranking.length > 1) this.current.push(this.findPreferred(1));
  }

  isAllowed(index, gateway) {
    const other = this.current[1 - index];
    return this.#hasDomains ? gateway.domain !== other.domain : gateway !== other;
  }

  findPreferred(index) {
    return this.#ranking.find((gateway) => this.isAllowed(index, gateway));
  }

  /** Return another gateway than the stream's own, or undefined. */
  findAlternative(index) {
    return this.#order.find((gateway) => gateway !== this.current[index] && this.isAllowed(index, gateway));
  }

  /** The rest of its domain may have failed too. */
  recordFailure(failed) {
    const getRank = (gateway) => (gateway === failed ? 2 : Number(gateway.domain === failed.domain));
    this.#order = [...this.#order].sort((a, b) => getRank(a) - getRank(b));
  }

  /** Return the parameters that tell a gateway when to serve the stream. */
  formatRole(index) {
    const { url, domain } = this.current[0];
    return index === 0 ? "" : `&backup=true${domain === null ? "" : `&first_url=${encodeURIComponent(url)}`}`;
  }
}
