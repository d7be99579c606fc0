// Operator sign-in, from the dialog or from `#token=...` in the URL.

import { fetchJson, getToken, setToken } from "./api.js";
import { getElement } from "./dom.js";

const HEADER_VALUE_PATTERN = /^[ -~]+$/;
const INVALID_TOKEN_MESSAGE = "That token is wrong or was revoked.";

export function getFragmentParameter(name) {
  return new URLSearchParams(location.hash.slice(1)).get(name);
}

/** Move a token from the URL to the session, out of the address bar. Return whether there was one. */
export function takeTokenFromUrl() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  if (!parameters.has("token")) return false;
  setToken(parameters.get("token"));
  parameters.delete("token");
  history.replaceState(null, "", `#${parameters}`);
  return true;
}

/** Set up the sign-in controls and return whether the visitor is an operator. */
export async function authenticateVisitor() {
  const dialog = getElement("sign-in-dialog");
  const refusal = getToken() && (await findRefusal());
  const isOperator = Boolean(getToken()) && !refusal;
  if (refusal) {
    setToken("");
    getElement("sign-in-error").textContent = refusal;
    dialog.showModal();
  }
  if (!isSecureContext) {
    getElement("token").disabled = true;
    getElement("sign-in-error").textContent =
      "This connection is not encrypted. To sign in, use HTTPS or an SSH tunnel to localhost.";
  }
  Object.assign(getElement("sign-in"), { hidden: isOperator, onclick: () => dialog.showModal() });
  Object.assign(getElement("sign-out"), { hidden: !isOperator, onclick: () => reloadWithToken("") });
  getElement("sign-in-cancel").onclick = () => dialog.close();
  getElement("sign-in-form").onsubmit = (submission) => {
    submission.preventDefault();
    reloadWithToken(getElement("token").value.trim());
  };
  return isOperator;
}

/** Return why the token cannot be used, or null. */
async function findRefusal() {
  if (!HEADER_VALUE_PATTERN.test(getToken())) return INVALID_TOKEN_MESSAGE;
  try {
    await fetchJson("console/operator");
    return null;
  } catch (error) {
    if (error.status === 401) return INVALID_TOKEN_MESSAGE;
    if (error.status === 403) return `The catalog refused the sign-in: ${error.message}.`;
    throw error;
  }
}

function reloadWithToken(token) {
  setToken(token);
  location.reload();
}
