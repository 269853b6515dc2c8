import { defineConfig } from "vite";

// `npm run dev` shows the world of this gateway, given the `#pass=` of its link.
const gateway = process.env.BATON_GATEWAY ?? "http://127.0.0.1:8400";
const forward = { target: gateway, changeOrigin: false };

export default defineConfig({
  base: "./",
  // Fonts, images and code are bundled, so that an open page fetches no file. Whoever has taken a
  // stopped gateway's port could answer with code of their own, or leave it in the browser's cache.
  build: {
    chunkSizeWarningLimit: 4000,
    assetsInlineLimit: Number.POSITIVE_INFINITY,
    // Splitting would shorten the first load, by how much was not measured. It is off for the
    // reason above. Turn it on only if the map is always served over TLS. No journal entry
    // discusses it, but journal/bugs/G35-impostors-answers.md describes the impostor.
    rolldownOptions: { output: { codeSplitting: false } },
  },
  worker: { format: "es" },
  server: { proxy: { "/v1": forward, "/demo": forward } },
});
