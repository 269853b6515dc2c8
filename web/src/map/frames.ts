/** Calls `draw` now, and before each frame until the returned function is called. */
export function everyFrame(draw: (nowMs: number) => void): () => void {
  let next = 0;
  const frame = () => {
    next = requestAnimationFrame(frame);
    draw(performance.now());
  };
  frame();
  return () => cancelAnimationFrame(next);
}
