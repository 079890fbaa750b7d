// Making a QR code, and finding one in a camera's picture. It is built as a file of its own and fetched
// only for that, because its size would hold up a phone's first view of the balance.

import decodeQR from "qr/decode.js";

export { default as encodeQR } from "qr";
// It is as large, and as seldom needed.
export { acceptable, pointsOf } from "./points.ts";

export function codeIn(video: HTMLVideoElement, canvas: HTMLCanvasElement): string | null {
  [canvas.width, canvas.height] = [video.videoWidth, video.videoHeight];
  const pen = canvas.getContext("2d", { willReadFrequently: true });
  if (!pen || canvas.width === 0) return null;
  pen.drawImage(video, 0, 0);
  try {
    return decodeQR(pen.getImageData(0, 0, canvas.width, canvas.height));
  } catch {
    // Most frames hold no readable code.
    return null;
  }
}
