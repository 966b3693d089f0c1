// Asking the server. The token lives in this tab only, and never goes into an address or a cookie.

const PATIENCE_MS = 15000;

export class NeedsToken extends Error {}

export const hasToken = () => "token" in sessionStorage;
export const keepToken = (token) => sessionStorage.setItem("token", token.trim());

export async function ask(path, query) {
  if (/[^!-~]/.test(sessionStorage.token ?? "")) throw new NeedsToken();
  const response = await fetch(`api/${path}?${new URLSearchParams(query)}`, {
    headers: hasToken() ? { Authorization: `Bearer ${sessionStorage.token}` } : {},
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  if (response.status === 401) throw new NeedsToken();
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}
