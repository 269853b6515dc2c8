declare module "polylabel" {
  /** The point inside a polygon that is furthest from its edges. */
  export default function polylabel(rings: number[][][], precision: number): [number, number];
}
