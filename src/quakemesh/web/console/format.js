// Text for times, counts and events. Times are Unix seconds.

export function parseTime(isoText) {
  return Date.parse(isoText) / 1000;
}

export function formatTime(time) {
  return `${new Date(time * 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** Orders "node-2" before "node-10". */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatPosition(latitude, longitude) {
  const north = `${Math.abs(latitude).toFixed(3)}° ${latitude < 0 ? "S" : "N"}`;
  return `${north}, ${Math.abs(longitude).toFixed(3)}° ${longitude < 0 ? "W" : "E"}`;
}

export function formatMagnitude(event) {
  return `M ${event.magnitude.toFixed(1)}`;
}

/** Return the label of an event or of one version, and the CSS class of its color. */
export function classifyEvent(event) {
  if (event.status === "cancelled")
    return { label: event.drill ? "Cancelled drill" : "Cancelled", className: "" };
  if (event.drill) return { label: "Drill", className: "kind-drill" };
  if (event.status === "merged") return { label: "Merged", className: "" };
  if (event.provisional) return { label: "Provisional", className: "" };
  if (event.source === "backlog") return { label: "No alert", className: "" };
  if (event.shadow_mode) return { label: "Shadow mode", className: "" };
  return { label: "Alert", className: "kind-alert" };
}
