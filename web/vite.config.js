import { defineConfig } from "vite";

// `npm run dev` shows the world of this gateway.
const gateway = process.env.BATON_GATEWAY ?? "http://127.0.0.1:8400";
const forward = { target: gateway, changeOrigin: false };

export default defineConfig({
  base: "./",
  // Fonts, images and code are all in one bundle, so that an open page fetches no file. Whoever has taken a stopped
  // gateway's port could redirect it, and leave code of their own in the browser's cache.
  build: {
    chunkSizeWarningLimit: 3000,
    assetsInlineLimit: Number.POSITIVE_INFINITY,
    rollupOptions: { output: { inlineDynamicImports: true } },
  },
  worker: { format: "es" },
  server: { proxy: { "/v1": forward, "/demo": forward } },
});
