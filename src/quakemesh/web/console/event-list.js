// The banners over the map and the list of events.

import { fetchJson, pollTask } from "./api.js";
import { createElement, createNote, getElement, renderChildren } from "./dom.js";
import { classifyEvent, formatCount, formatMagnitude, formatQuantity, formatTime, parseTime } from "./format.js";

const BANNER_COUNT_MAX = 3;
const PAGE_INTERVAL_MS = 2000;

export function createBadge(event) {
  const { label, className } = classifyEvent(event);
  return createElement("span", { className: `badge ${className}` }, label);
}

/** Alerts come first, and the strongest of them. */
export function renderBanners(events) {
  const isAlert = (event) => classifyEvent(event).className === "kind-alert";
  const sorted = events.toSorted((a, b) => isAlert(b) - isAlert(a) || b.magnitude - a.magnitude);
  const banners = sorted.slice(0, BANNER_COUNT_MAX).map((event) => {
    const { label, className } = classifyEvent(event);
    return createEventLink(
      event,
      `banner ${className}`,
      createElement("strong", {}, `${label}: ${formatMagnitude(event)}`),
      event.drill
        ? "This is not an earthquake"
        : `${event.depth_km.toFixed(0)} km deep, ${formatCount(event.site_count)} sites`,
    );
  });
  const remainder = `${formatQuantity(events.length - banners.length, "more event")} in the list`;
  if (events.length > banners.length) banners.push(createElement("span", { className: "banner" }, remainder));
  renderChildren("banners", ...banners);
}

/** Keep one page of the list current, and let the visitor choose which. */
export function showEventList() {
  // The offset of each page up to the current one.
  let offsets = [0];
  let nextOffset = 0;
  let controller = null;

  function showPage(pageOffsets) {
    offsets = pageOffsets;
    controller?.abort();
    const { signal } = (controller = new AbortController());
    const path = `console/events?offset=${offsets.at(-1)}&drills=${getElement("show-drills").checked}`;
    getElement("newer-events").disabled = offsets.length === 1;
    getElement("older-events").disabled = true;
    getElement("events").scrollTop = 0;
    async function refreshPage() {
      const page = await fetchJson(path, { signal });
      nextOffset = offsets.at(-1) + page.events.length;
      getElement("older-events").disabled = !page.has_more;
      renderEventList(page.events);
    }
    pollTask(refreshPage, PAGE_INTERVAL_MS, signal);
  }

  getElement("show-drills").onchange = () => showPage([0]);
  getElement("newer-events").onclick = () => showPage(offsets.slice(0, -1));
  getElement("older-events").onclick = () => showPage([...offsets, nextOffset]);
  showPage(offsets);
}

function renderEventList(events) {
  const rows = events.map((event) =>
    createEventLink(
      event,
      "event-row",
      createElement("strong", {}, formatMagnitude(event)),
      createElement("time", {}, formatTime(parseTime(event.origin_time))),
      createBadge(event),
    ),
  );
  renderChildren("events", ...(rows.length ? rows : [createNote("No events so far.")]));
}

function createEventLink(event, className, ...children) {
  return createElement("a", { href: `#event=${event.event_id}`, className }, ...children);
}
