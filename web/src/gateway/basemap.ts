/** The PMTiles file that the gateway was given, if it has one. */

import {
  EtagMismatch,
  type Header,
  PMTiles,
  ResolvedValueCache,
  type Source,
  TileType,
} from "pmtiles";
import { request, unlessAbsent } from "./http";

const PATH = "v1/basemap.pmtiles";

export interface Basemap {
  archive: PMTiles;
  header: Header;
  /** The names of its vector layers. */
  layers: string[];
  /** Whom its licence asks us to name. */
  credit: string;
}

interface Metadata {
  vector_layers?: { id: string }[];
  attribution?: string;
  /** As MBTiles has it. Some converters leave the layers in here. */
  json?: string;
}

const throughGateway: Source = {
  getKey: () => PATH,
  async getBytes(offset, length, _signal, known) {
    const headers = { range: `bytes=${offset}-${offset + length - 1}` };
    const answer = await request(PATH, { headers, cache: "no-store" });
    // A gateway may come back with another file, in which the offsets that we hold mean nothing.
    const size = answer.headers.get("content-range")?.split("/")[1];
    const etag = `${size} ${answer.headers.get("last-modified")}`;
    if (known && known !== etag) throw new EtagMismatch();
    return { data: await answer.arrayBuffer(), etag };
  },
};

export async function openBasemap(): Promise<Basemap | null> {
  // The usual cache would also keep a failure, and so outlast a gateway's restart.
  const archive = new PMTiles(throughGateway, new ResolvedValueCache());
  const header = await archive.getHeader().catch(unlessAbsent);
  if (!header) return null;
  const given = (await archive.getMetadata()) as Metadata;
  const { vector_layers = [], attribution = "" }: Metadata = {
    ...JSON.parse(given.json ?? "{}"),
    ...given,
  };
  if (header.tileType === TileType.Mvt && vector_layers.length === 0) {
    throw new Error("its metadata lists no vector_layers");
  }
  // It is HTML by custom. A parsed document runs and loads nothing, and only its words are kept.
  const credit = new DOMParser().parseFromString(attribution, "text/html").body.textContent ?? "";
  return { archive, header, layers: vector_layers.map(({ id }) => id), credit };
}
