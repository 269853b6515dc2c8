/** An agency or a server, named the same way wherever it appears. */

import type { Server } from "../gateway/types";
import { agencyCss } from "../map/palette";
import type { Picture } from "../model/picture";

export function AgencyTag({ picture, agency }: { picture: Picture; agency: string }) {
  return (
    <span class="agency">
      <i style={{ background: agencyCss(picture.world, agency) }} />
      <span>{agency}</span>
    </span>
  );
}

export function ServerTag({ picture, server }: { picture: Picture; server: Server }) {
  return (
    <span class={`server ${picture.liars.value.has(server.server) ? "liar" : ""}`}>
      <AgencyTag picture={picture} agency={server.agency} /> <small>#{server.server}</small>
    </span>
  );
}
