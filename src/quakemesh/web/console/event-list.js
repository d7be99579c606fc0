// The banners over the map and the list of recent events.

import { createElement, createNote, renderChildren } from "./dom.js";
import { classifyEvent, formatCount, formatMagnitude, formatTime, parseTime } from "./format.js";

export function createBadge(event) {
  const { label, className } = classifyEvent(event);
  return createElement("span", { className: `badge ${className}` }, label);
}

export function renderBanners(events) {
  const banners = events.map((event) => {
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
  renderChildren("banners", ...banners);
}

export function renderEventList(events) {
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
