// The buttons of `quakemesh demo`. A real catalog does not have these routes.

import { fetchJson } from "./api.js";
import { createElement, getElement, renderChildren } from "./dom.js";

export async function showDemoControls() {
  let controls;
  try {
    controls = await fetchJson("demo/controls");
  } catch (error) {
    if (error.status === 404) return;
    throw error;
  }
  const buttons = controls.map(({ name, label }) =>
    createElement("button", { onclick: () => runControl(name) }, label),
  );
  renderChildren("demo-controls", ...buttons);
  getElement("demo").hidden = false;
}

async function runControl(name) {
  const result = await fetchJson(`demo/controls/${name}`, { method: "POST" }).catch((error) => error);
  getElement("demo-message").textContent = result.message;
}
