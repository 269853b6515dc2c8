import { defineConfig } from "vite";

// `npm run dev` shows the world of this gateway.
const gateway = process.env.BATON_GATEWAY ?? "http://127.0.0.1:8400";
const forward = { target: gateway, changeOrigin: false };

export default defineConfig({
  base: "./",
  build: { chunkSizeWarningLimit: 3000 },
  worker: { format: "es" },
  server: { proxy: { "/v1": forward, "/demo": forward } },
});
