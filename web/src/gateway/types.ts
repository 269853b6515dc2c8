/** The gateway's JSON, as far as the map reads it. `proto/` says what each field means. */

import type { LineString, MultiLineString, MultiPolygon, Polygon } from "geojson";

export const KINDS = ["person", "vehicle", "aircraft", "fire"] as const;
export type Kind = (typeof KINDS)[number];

export interface Place {
  x_m: number;
  y_m: number;
  lon: number;
  lat: number;
}

export interface Area {
  south_west: Place;
  north_east: Place;
}

export interface Server {
  server: number;
  agency: string;
}

export interface Region {
  region: number;
  bounds: Area;
  group: Server[];
  steward: string;
}

export interface World {
  id: string;
  name: string;
  agency: string;
  tick_hz: number;
  speed_max: number;
  handoff_ticks: number;
  role: "view" | "command" | "control";
  /** Present if the token is one person's own. */
  person?: Person;
  f: number;
  bounds: Area;
  agencies: string[];
  servers: Server[];
  regions: Region[];
  /** Present if the gateway replays one. */
  recording?: Recording;
}

export interface Person {
  name: string;
  expires_unix_ms: number;
  unit_names: string[];
  unit_ids: number[];
}

export interface Recording {
  first_tick: number;
  last_tick: number;
  gaps: Gap[];
  unrecorded: number[];
}

export interface Gap {
  after: number;
  until: number;
  regions: number[];
}

/** A row of an event list. Its times are as `01:30:00.250`. */
export interface Inject {
  number: string;
  planned: string | null;
  exercise_time: string | null;
  state: "applied" | "rejected" | "sent" | "unknown" | "note";
  description: string;
  entity?: number | null;
  reason?: string;
}

export interface HeldBorder {
  to: number;
  held: number;
  open: number;
  severed: boolean;
}

export interface Throttle {
  agency: string;
  quota: string;
  advice: string;
}

export interface RegionStatus {
  region: number;
  health: "ok" | "lagging" | "no_quorum" | "unreachable" | "unknown";
  tick: number | null;
  lag_ms: number | null;
  leader: Server | null;
  leader_changes: number;
  entities: number | null;
  held_borders: HeldBorder[];
  throttled: Throttle[];
  voting: number;
  closed: Kind[];
}

export interface Evidence {
  region: number;
  offence: string;
  culprits: Server[];
  seen_tick: number;
}

export interface Clock {
  phase: "not_started" | "running" | "paused" | "interrupted";
  speed: number;
  runs_from_unix_ms: number | null;
  pauses_at_unix_ms: number | null;
  speed_changes_at_unix_ms: number | null;
}

export interface ClockChange {
  change: "start" | "pause" | "resume" | "step" | "speed" | "catch_up";
  speed?: number;
  ticks?: number;
}

export interface Status {
  tick_due: number;
  unix_ms: number;
  clock: Clock | null;
  regions: RegionStatus[];
  unreachable: Server[];
  /** Not empty if the gateway is behind. It then knows nothing of these servers. */
  behind_with: Server[];
  evidence: Evidence[];
  clock_warning?: string | null;
  /** Present if only some regions' counts and lags are new. */
  totals?: Totals;
}

export interface Totals {
  entities: number;
  worst_lag_ms: number | null;
}

/** A status that has only the regions which were named, or have news. */
export interface StatusChanges {
  known: number;
  totals: Totals;
  status: Status;
  regions: RegionStatus[];
}

export const PRIORITIES = ["low", "normal", "high", "critical"] as const;

export interface Entity extends Place {
  id: number;
  kind: Kind;
  agency: string;
  region: number;
  tick: number;
  vx_mps: number;
  vy_mps: number;
  /** As it was ordered, though it may be standing. */
  planned_speed_mps: number;
  state: "free" | "crossing" | "held" | "refused" | "aboard" | "set_aside";
  to: number | null;
  vehicle: number | null;
  hops: number;
  name?: string | null;
  type?: string;
  /** Absent if it is normal. */
  priority?: (typeof PRIORITIES)[number];
  tags?: string[];
  offered_to?: string | null;
  lent_to?: string | null;
}

export interface EntityFeatures {
  features: { properties: Entity }[];
  left_out: number;
  stale: { region: number }[];
}

export interface Certificate {
  region: number;
  tick: number;
  header: string;
  signers: Server[];
}

export interface Handoff {
  number: number;
  release: Certificate;
  accept: Certificate;
}

export interface Found {
  entity: Entity;
  commander: string;
  owners: Server[];
  handoffs: Handoff[];
  /** Why earlier handoffs could not be read. */
  handoffs_problem?: string | null;
  name: string | null;
}

export interface Density {
  bbox: [number, number, number, number];
  bbox_m: [number, number, number, number];
  columns: number;
  rows: number;
  counts: number[];
  fire: number[];
  /** Those at the border of a region that is loading, who may have gone on. */
  uncertain?: number[];
  regions: { region: number; tick: number; live: boolean }[];
  loading: number[];
}

export type ShapeGeometry = Polygon | MultiPolygon | LineString | MultiLineString;

export interface ShapeFeatures {
  /** The regions that keep shapes and are behind. */
  stale: { region: number }[];
  features: {
    /** Null if the reader has said that it knows it. */
    geometry: ShapeGeometry | null;
    properties: Record<string, unknown> & {
      baton_name: string;
      baton_class: string | null;
      baton_agency: string;
      baton_tick: number;
    };
  }[];
}

export interface Counts {
  tick: number;
  counts: { shape: string; shape_agency: string; count: number; stale: boolean }[];
}

/** Only `baton-lab demo` has this. */
export interface Demo {
  /** The actions that are going on, and so cannot be started. */
  busy: DemoAction[];
  /** What is being done to the world now. */
  doing: string[];
  finishing: boolean;
  /** The world is about to stop, and only the audit is left. */
  over: boolean;
  verdict: { ok: boolean; summary: string } | null;
}

export type DemoAction = "stampede" | "lie" | "cut";
