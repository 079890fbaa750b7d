// Reading a QR code with the camera. No picture leaves the page, and the camera is on only while it is shown.

import { useEffect, useRef, useState } from "preact/hooks";
import { messageOf } from "../../client/index.ts";
import { Notice, Text } from "../parts/basics.tsx";
import { sentence } from "./parts.tsx";

const FRAME_GAP_MS = 150;
const NO_CAMERA =
  "the camera cannot be used here. Allow it for this page, or scan the code with your phone's camera app";

/** Is given a code's text. If it throws, the reason is shown and scanning goes on. */
type Take = (text: string) => void;

function Camera({ take, report }: { take: Take; report: (trouble: string) => void }) {
  const video = useRef<HTMLVideoElement>(null);
  useEffect(() => {
    const opening = navigator.mediaDevices
      .getUserMedia({ video: { facingMode: "environment" } })
      .catch(() => report(NO_CAMERA));
    void opening.then((stream) => {
      if (stream && video.current) video.current.srcObject = stream;
    });
    const canvas = document.createElement("canvas");
    const decoder = import("./decoder.js");
    const timer = setInterval(async () => {
      try {
        const { codeIn } = await decoder;
        const text = video.current && codeIn(video.current, canvas);
        if (text) take(text);
      } catch (error) {
        report(messageOf(error));
      }
    }, FRAME_GAP_MS);
    return () => {
      clearInterval(timer);
      void opening.then((stream) => {
        for (const track of stream?.getTracks() ?? []) track.stop();
      });
    };
  }, []);
  return <video ref={video} class="camera" autoplay muted playsInline />;
}

export function Scanner({ take }: { take: Take }) {
  const [isOn, setOn] = useState(false);
  const [trouble, report] = useState<string | null>(null);
  if (!navigator.mediaDevices) return null;
  const toggle = () => {
    report(null);
    setOn(!isOn);
  };
  return (
    <>
      <button type="button" onClick={toggle}>
        {isOn ? "Stop scanning" : "Scan a QR code"}
      </button>
      {trouble && (
        <Notice tone="bad">
          <Text>{sentence(trouble)}</Text>
        </Notice>
      )}
      {isOn && <Camera take={take} report={report} />}
    </>
  );
}
