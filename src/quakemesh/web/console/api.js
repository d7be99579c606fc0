// Requests to the catalog, with the operator's token if there is one.

import { createElement, getElement } from "./dom.js";

const TOKEN_KEY = "quakemesh-operator-token";
const REQUEST_TIMEOUT_MS = 15_000;
const DOWNLOAD_TIMEOUT_MS = 120_000;

const failingTasks = new Set();

export class HttpError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

/** No token is sent to another machine over plain HTTP, which would expose it and the positions. */
export function getToken() {
  return isSecureContext ? sessionStorage.getItem(TOKEN_KEY) : null;
}

/** The token lasts as long as the tab. An empty `token` signs out. */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

export async function fetchJson(path, options) {
  return (await fetchResponse(path, options)).json();
}

/** A plain link would not carry the token. */
export async function downloadFile(path, fileName) {
  const response = await fetchResponse(path, { timeoutMs: DOWNLOAD_TIMEOUT_MS });
  const href = URL.createObjectURL(await response.blob());
  createElement("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}

async function fetchResponse(path, { signal, method = "GET", timeoutMs = REQUEST_TIMEOUT_MS } = {}) {
  const headers = getToken() ? { Authorization: `Bearer ${getToken()}` } : {};
  if (method === "POST") headers["Content-Type"] = "application/json";
  const timeout = AbortSignal.timeout(timeoutMs);
  const response = await fetch(path, {
    method,
    headers,
    signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
  });
  if (!response.ok) throw new HttpError(response.status, await response.text());
  return response;
}

/** Run `task` every `intervalMs` until `signal` aborts. The page says that it is stale while any task fails. */
export async function pollTask(task, intervalMs, signal) {
  while (!signal?.aborted) {
    try {
      await task();
      setTaskFailing(task, false);
    } catch (error) {
      if (signal?.aborted) break;
      // The token was revoked. Reloading also discards the positions that the page holds.
      if (error.status === 401) return location.reload();
      console.warn(error);
      setTaskFailing(task, true);
    }
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
  setTaskFailing(task, false);
}

function setTaskFailing(task, isFailing) {
  if (isFailing) failingTasks.add(task);
  else failingTasks.delete(task);
  getElement("connection-error").hidden = failingTasks.size === 0;
}
