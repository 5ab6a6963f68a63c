// Asks the gateway, with a token if the page was opened with one.

const TIMEOUT_MS = 3000;

export let isTokenRefused = false;

/** Keeps a token for this tab, and takes it out of the address bar. */
function takeToken() {
  const token = /^#token=([!-~]+)$/.exec(location.hash)?.[1];
  if (!token) return;
  sessionStorage.setItem("token", token);
  isTokenRefused = false;
  history.replaceState(null, "", "/");
}

takeToken();
addEventListener("hashchange", takeToken);

/** @param {string} path */
function ask(path) {
  const token = sessionStorage.getItem("token");
  const headers = new Headers(token ? { "Kestrel-Token": token } : {});
  return fetch(`/console/${path}`, { headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
}

/** @param {string} path */
export async function load(path) {
  let response = await ask(path);
  if (response.status === 403) {
    sessionStorage.removeItem("token");
    isTokenRefused = true;
    response = await ask(path);
  }
  if (!response.ok) throw new Error(await response.text(), { cause: response.status });
  return response.json();
}

/** The address of another gateway's console, with this page's token. @param {string} address */
export function withToken(address) {
  const token = sessionStorage.getItem("token");
  return token ? `${address}#token=${token}` : address;
}
