/** What the page says while the gateway does not serve it. */

import { useState } from "preact/hooks";
import { needsToken } from "../gateway/http";
import { endsWithRun, hasStrayCharacter, hasToken, lacksTls, takeToken } from "../gateway/token";
import { Prose } from "./Prose";

export function Waiting({ error }: { error: Error }) {
  if (!needsToken(error))
    return (
      <p class="notice">
        Waiting for the gateway: <Prose text={error.message} />
      </p>
    );
  return lacksTls() ? <LinkAdvice /> : <TokenForm error={error} />;
}

/** For a page without TLS that the gateway does not answer. */
export function LinkAdvice() {
  return (
    <p class="notice">
      {endsWithRun()
        ? "This link ends when its gateway stops. If that has happened, open the link"
        : "Without TLS the map takes no token. Open the link"}{" "}
      that the gateway printed at its latest start. A display that must outlast restarts needs the
      gateway’s https address, followed by /#token= and the view token: see docs/map.md.
    </p>
  );
}

function TokenForm({ error }: { error: Error }) {
  // Each refusal is a new error, so the one that was showing is no verdict on what was just typed.
  const [earlier, setEarlier] = useState<Error | null>(null);
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    takeToken(`${new FormData(event.target as HTMLFormElement).get("token")}`.trim());
    setEarlier(error);
  };
  const fault = hasStrayCharacter()
    ? "That has a character that no token has, such as a curly quote."
    : "It has refused the token that it was given, which may have expired or been revoked.";
  return (
    <form class="notice" onSubmit={submit}>
      <label>
        The gateway needs its view token: <input name="token" type="password" autocomplete="off" />
      </label>{" "}
      <button type="submit">Open the map</button>
      <p>
        {hasToken() && error !== earlier && <b>{fault} </b>}
        Use your own token, or that in the file view.token, in the folder that the gateway named
        when it started.
      </p>
    </form>
  );
}
