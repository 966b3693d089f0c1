// Asking the server. The token lives in this tab only, and never goes into an address or a cookie.

const PATIENCE_MS = 15000;

export class NeedsToken extends Error {}
export class Refused extends Error {}

export const hasToken = () => "token" in sessionStorage;
export const keepToken = (token) => sessionStorage.setItem("token", token.trim());

export async function ask(path, query) {
  if (/[^!-~]/.test(sessionStorage.token ?? "")) throw new NeedsToken();
  const response = await fetch(`api/${path}?${new URLSearchParams(query)}`, {
    headers: hasToken() ? { Authorization: `Bearer ${sessionStorage.token}` } : {},
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  if (response.status === 401) throw new NeedsToken();
  // A proxy answers in its own markup for a server that has gone.
  if (response.status === 502 || response.status === 504) throw new Error(response.statusText);
  if (!response.ok) throw new Refused(await response.text());
  return response.json();
}
