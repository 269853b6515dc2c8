/** All that the page shows until the gateway has answered. */

import { needsToken } from "../gateway/http";
import { takeToken } from "../gateway/token";

export function Waiting({ error }: { error: Error }) {
  const submit = (event: SubmitEvent) => {
    event.preventDefault();
    takeToken(`${new FormData(event.target as HTMLFormElement).get("token")}`.trim());
  };
  return needsToken(error) ? (
    <form class="notice" onSubmit={submit}>
      <label>
        The gateway needs its view token: <input name="token" type="password" autocomplete="off" />
      </label>
    </form>
  ) : (
    <p class="notice">Waiting for the gateway: {error.message}</p>
  );
}
