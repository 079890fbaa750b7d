// Builds the console into the node's crate, which embeds it. With --check it only compares.

import { createHash } from "node:crypto";
import { mkdir, readFile, writeFile } from "node:fs/promises";
import { basename, join } from "node:path";
import { brotliCompressSync, brotliDecompressSync } from "node:zlib";
import { build } from "esbuild";

const root = import.meta.dirname;
const outdir = join(root, "../crates/http/console");
const bundled = ["preact", "@noble/ciphers", "@noble/curves", "@noble/hashes", "@scure/base", "qr"];

async function notice(name) {
  const licence = name === "qr" ? "LICENSE-MIT" : "LICENSE";
  return `${name}\n\n${await readFile(join(root, "node_modules", name, licence), "utf8")}`;
}

const notices = await Promise.all(bundled.map(notice));
const { outputFiles } = await build({
  absWorkingDir: root,
  entryPoints: [
    { in: "console/main.tsx", out: "console" },
    { in: "console/styles/index.css", out: "console" },
    { in: "console/member/decoder.ts", out: "decoder" },
    "console/index.html",
    "console/icon.svg",
  ],
  entryNames: "[name]",
  loader: { ".html": "copy", ".svg": "copy" },
  bundle: true,
  external: ["./decoder.js"],
  minify: true,
  lineLimit: 4000,
  format: "esm",
  target: ["es2022", "chrome116", "firefox124", "safari17.4"],
  legalComments: "none",
  footer: { js: `/* This file includes:\n\n${notices.join("\n")}*/` },
  outdir,
  write: false,
});

// The styles go into the page, which saves a phone a round trip. The node's policy names their hash.
const files = new Map(outputFiles.map(({ path, text }) => [basename(path), text]));
const styles = files.get("console.css");
files.delete("console.css");
files.set(
  "index.html",
  files.get("index.html").replace("<style>", (tag) => tag + styles),
);
files.set("styles.sha256", createHash("sha256").update(styles).digest("base64"));

files.set("console.js.br", files.get("console.js"));

for (const [name, text] of files) {
  const path = join(outdir, name);
  // Versions of the compressor differ, so a check compares what the file holds.
  const [pack, unpack] = name.endsWith(".br")
    ? [brotliCompressSync, brotliDecompressSync]
    : [String, String];
  if (!process.argv.includes("--check")) {
    await mkdir(outdir, { recursive: true });
    await writeFile(path, pack(text));
  } else if (text !== `${unpack(await readFile(path))}`) {
    console.error(`${name} does not match its source: run \`npm run build\` in web/`);
    process.exitCode = 1;
  }
}
