var Ht=(()=>{let e=[];for(let t=1;t<=40;t++){let s=(16*t+128)*t+64;if(t>=2){let o=Math.floor(t/7)+2;s-=(25*o-10)*o-55,t>=7&&(s-=36)}e.push(s>>>3)}return e})(),Ot=["low","medium","quartile","high"],ne={low:[7,10,15,20,26,18,20,24,30,18,20,24,26,30,22,24,28,30,28,28,28,28,30,30,26,28,30,30,30,30,30,30,30,30,30,30,30,30,30,30],medium:[10,16,26,18,24,16,18,22,22,26,30,22,22,24,24,28,28,26,26,26,26,28,
28,28,28,28,28,28,28,28,28,28,28,28,28,28,28,28,28,28],quartile:[13,22,18,26,18,24,18,22,20,24,28,26,24,20,30,24,28,28,26,30,28,30,30,30,30,28,30,30,30,30,30,30,30,30,30,30,30,30,30,30],high:[17,28,22,16,22,28,26,26,24,28,24,28,22,24,24,30,28,28,26,28,30,24,30,30,30,30,30,30,30,30,30,30,30,30,30,30,30,30,30,30]},oe={low:[1,1,1,1,1,2,2,2,2,4,4,4,4,4,6,6,6,6,7,8,8,9,9,10,12,12,12,13,14,15,16,17,18,19,
19,20,21,22,24,25],medium:[1,1,1,2,2,4,4,4,5,5,5,8,9,9,10,10,11,13,14,16,17,17,18,20,21,23,25,26,28,29,31,33,35,37,38,40,43,45,47,49],quartile:[1,1,2,2,4,4,6,6,8,8,8,10,12,16,12,17,16,18,21,20,23,23,25,27,29,34,34,35,38,40,43,45,48,51,53,56,59,62,65,68],high:[1,1,2,4,4,4,5,6,8,8,11,11,16,16,18,16,19,21,25,25,25,34,30,32,35,37,40,42,45,48,51,54,57,60,63,66,70,74,77,81]},Ae={low:1,medium:0,quartile:3,
high:2},Lt="0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ $%*+-./:";function se(e,t){let s=Ae[e]<<3|t,o=s;for(let r=0;r<10;r++)o=o<<1^(o>>9)*1335;return(s<<10|o)^21522}function ie(e){let t=e;for(let s=0;s<12;s++)t=t<<1^(t>>11)*7973;return e<<12|t}var $t=(()=>{let e=new Uint8Array(510),t=new Uint8Array(256);for(let s=0,o=1;s<255;s++)e[s]=e[s+255]=o,t[o]=s,o<<=1,o&256&&(o^=285);return{exp:e,log:t}})();function Ce(e){let{exp:t,log:s}=$t,o=new Uint8Array(e);o[e-1]=1;for(let r=0,i=1;r<e;r++){for(let c=0;c<e;c++){let n=o[c];o[c]=(n?t[s[n]+s[i]]:0)^(c+1<e?o[c+1]:0)}i=t[s[i]+1]}return o}var te=[];function re(e){let t=te[e];if(t!==void 0)return t;let s=Ce(
e),{exp:o,log:r}=$t,i=e+3>>>2,c=new Int32Array(256*i);for(let n=1;n<256;n++){let f=r[n];for(let a=0;a<e;a++){let u=s[a];u&&(c[n*i+(a>>>2)]|=o[r[u]+f]<<8*(a&3))}}return te[e]={gen:s,mul32:c}}function Ie(e,t){let s=e%2,o=t%2,r=e%3,i=r*(t%3)%3,c=s&o,n=0;return s===o&&(n|=1),o===0&&(n|=2),r===0&&(n|=4),(e+t)%3===0&&(n|=8),(Math.floor(t/2)+Math.floor(e/3))%2===0&&(n|=16),c+i===0&&(n|=32),(c+i)%2===0&&(n|=64),((s^o)+i)%2===0&&(n|=128),n}var Se=(()=>{let e=new Uint8Array(72);for(let t=0;t<12;t++)for(let s=0;s<6;s++)e[t*6+s]=Ie(s,t);return e})();function Ft(e,t){return Se[t%12*6+e%6]}var ee=(()=>{
let e=new Uint8Array(65536);for(let t=1;t<e.length;t++)e[t]=e[t>>>1]+(t&1);return e})(),vt=e=>ee[e&65535]+ee[e>>>16];var Oe=[10,27],Xe=String.fromCharCode(Oe[0]);var Bt=new Uint8Array(new Uint32Array([287454020]).buffer)[0]===68,kt=(e,t,s)=>{let o=e;return s!==void 0&&(o=Math.min(o,s)),t!==void 0&&(o=Math.max(o,t)),o},{exp:Ut,log:Rt}=$t,gt=(e,t)=>e&&t?Ut[Rt[e]+Rt[t]]:0,Pt=e=>Ut[255-Rt[e]],Nt=4096,ce=64*1024*1024,ge=(e,t)=>{if(!Number.isSafeInteger(e.width)||!Number.isSafeInteger(e.height))throw new TypeError(`${t} expected safe integer width and height`);if(e.
width<=0||e.height<=0)throw new RangeError(`${t} expected positive width and height`);if(e.width>Nt||e.height>Nt)throw new RangeError(`${t} expected width and height <= ${Nt}, got ${e.width}x${e.height}`);return e.width*e.height};function fe(e,t,s){let o=new Uint8Array(e*t*4),r=0;for(let i=0;i<t;i++)for(let c=0;c<e;c++){let n=s(c,i)?0:255;o[r]=n,o[r+1]=n,o[r+2]=n,o[r+3]=255,r+=4}return{width:e,height:t,
data:o}}var nt=Object.freeze({data:Object.freeze(new Error("data")),dimension:Object.freeze(new Error("dimension")),finder:Object.freeze(new Error("finder")),format:Object.freeze(new Error("format")),alignment:Object.freeze(new Error("alignment")),rs:Object.freeze(new Error("rs")),timing:Object.freeze(new Error("timing")),version:Object.freeze(new Error("version"))}),qt={1:"iso-8859-1",2:"ibm437",
3:"iso-8859-1",4:"iso-8859-2",5:"iso-8859-3",6:"iso-8859-4",7:"iso-8859-5",8:"iso-8859-6",9:"iso-8859-7",10:"iso-8859-8",11:"iso-8859-9",13:"iso-8859-11",15:"iso-8859-13",16:"iso-8859-14",17:"iso-8859-15",18:"iso-8859-16",20:"shift-jis",21:"windows-1250",22:"windows-1251",23:"windows-1252",24:"windows-1256",25:"utf-16be",26:"utf-8",28:"big5",29:"gbk",30:"euc-kr"},Dt={};for(let[e,t]of Object.entries(
qt))try{Dt[+e]=new TextDecoder(t)}catch{Dt[+e]=void 0}var Le=Uint8Array.of(10,12,14),$e=Uint8Array.of(9,11,13),Pe=Uint8Array.of(8,16,16),Te=Uint8Array.of(8,10,12),Wt={create(){let e=new Uint8Array(0),t=[],s,o=r=>{let i=s.position;if(i+r>s.dataLen*8)return-1;let c=s.data,n=i>>3,f=c[n]<<16|c[n+1]<<8|c[n+2];return s.position=i+r,f>>24-(i&7)-r&(1<<r)-1};return s={position:0,data:new Uint8Array(0),dataLen:0,
bytes:e,read:o,views:t},s},decode(e,t,s,o,r=!1){e.position=0,e.data=t,e.dataLen=s;let i=e.read,c=o<10?0:o<27?1:2,n=26,f="",a=r?[]:void 0;for(;e.position+4<=s*8;){let u=i(4);if(!u)break;if(u===7){let l=i(8);if(l<0)return nt.data;if((l&128)===0)n=l;else{let p=(l&192)===128?8:16,g=i(p);if(g<0)return nt.data;n=(l&(p===8?63:31))<<p,n|=g}continue}if(u===1){let l=i(Le[c]);if(l<0)return nt.data;for(;l>=3;l-=
3){let p=i(10);if(p<0||p>=1e3)return nt.data;f+=String(p).padStart(3,"0")}if(l){let p=i(l===2?7:4);if(p<0||p>=10**l)return nt.data;f+=String(p).padStart(l,"0")}}else if(u===2){let l=i($e[c]);if(l<0)return nt.data;for(;l>=2;l-=2){let p=i(11);if(p<0||p>=2025)return nt.data;f+=Lt[p/45|0]+Lt[p%45]}if(l){let p=i(6);if(p<0||p>=45)return nt.data;f+=Lt[p]}}else if(u===4){let l=i(Pe[c]);if(l<0||e.position+
8*l>s*8)return nt.data;if(a){let p=new Uint8Array(l);for(let g=0;g<l;g++)p[g]=i(8);f&&a.push(f),a.push([p,n]),f=""}else{let p=qt[n];if(!p)return nt.data;e.bytes.length<s&&(e.bytes=new Uint8Array(s),e.views.length=0);let g=e.views[l]??(e.views[l]=new Uint8Array(e.bytes.buffer,0,l)),d=Dt[n]||new TextDecoder(p);for(let h=0;h<l;h++)e.bytes[h]=i(8);f+=d.decode(g)}}else if(u===8){let l=i(Te[c]);if(l<0||
e.position+13*l>s*8)return nt.data;let p=new Uint8Array(2*l);for(let g=0;g<l;g++){let d=i(13),h=d/192|0,w=d%192+64;if(w===127||w>252)return nt.data;p[2*g]=h+(h<31?129:193),p[2*g+1]=w}f+=(Dt[20]||new TextDecoder(qt[20])).decode(p)}else return nt.data}return a?(f&&a.push(f),a):f},finish(e,t){if(typeof e=="string")return e;if(!t)throw new Error("text decoder");let s="";for(let o of e)s+=typeof o=="st\
ring"?o:t(o[0],o[1]);return s}},bt=(e,t,s)=>(e[t]-e[s])**2+(e[t+1]-e[s+1])**2,Kt=(e,t)=>Math.hypot(t.x-e.x,t.y-e.y),ae=(e,t)=>{let s=(t-17)/4;if(s<7)return!0;let o=0,r=0;for(let f=0;f<18;f++){let a=t-11+f%3,u=f/3|0;o|=e[u*t+a]<<f,r|=e[a*t+u]<<f}let i=ie(s),c=vt(i^o),n=vt(i^r);return c<=3||n<=3};function Gt(e,t){let s=t[0],o=t[1],r=t[2],i=t[3],c=t[4],n=t[5],f=t[6],a=t[7],u=s-r+c-f,l=o-i+n-a;if(u===
0&&l===0){e[0]=r-s,e[1]=c-r,e[2]=s,e[3]=i-o,e[4]=n-i,e[5]=o,e[6]=0,e[7]=0,e[8]=1;return}let p=r-c,g=f-c,d=i-n,h=a-n,w=p*h-g*d,M=(u*h-g*l)/w,m=(p*l-u*d)/w;e[0]=r-s+M*r,e[1]=f-s+m*f,e[2]=s,e[3]=i-o+M*i,e[4]=a-o+m*a,e[5]=o,e[6]=M,e[7]=m,e[8]=1}var _e=(e,t)=>{for(let s=0;s<9;s++){let o=s/3|0,r=s%3,i=(r+1)%3*3,c=(r+2)%3*3,n=(o+1)%3,f=(o+2)%3;e[s]=t[i+n]*t[c+f]-t[i+f]*t[c+n]}},Be=(e,t,s)=>{for(let o=0;o<
9;o+=3){let r=t[o],i=t[o+1],c=t[o+2];for(let n=0;n<3;n++)e[o+n]=r*s[n]+i*s[n+3]+c*s[n+6]}},Vt=()=>({x:.1,y:.1,ms:.1}),Et={step:1,bits:8},Ue={step:2,bits:10},Re={step:2,bits:12},ye={step:3,bits:8},It={step:4,bits:8},De={RGB:ye,RGBA:It,RGBX:It,BGRA:It,BGRX:It,I420:Et,I420A:Et,I422:Et,I444:Et,NV12:Et,I420P10:Ue,I420P12:Re},zt=e=>De[e],be=e=>{if(e===null||typeof e!="object"||Array.isArray(e))throw new TypeError(
`"opts" expected object, got type=${typeof e}`);if(e.format!==void 0&&!zt(e.format))throw new TypeError(`invalid opts.format=${e.format} (${typeof e.format})`);if(e.effort!==void 0&&e.effort!==1/0&&(!Number.isSafeInteger(e.effort)||e.effort<1))throw new TypeError(`invalid opts.effort=${e.effort} (${typeof e.effort})`);if(e.timeLimit!==void 0&&e.timeLimit!==1/0&&(typeof e.timeLimit!="number"||!Number.
isFinite(e.timeLimit)||e.timeLimit<0))throw new TypeError(`invalid opts.timeLimit=${e.timeLimit} (${typeof e.timeLimit})`);if(e.nativeLimit!==void 0&&e.nativeLimit!==1/0&&(typeof e.nativeLimit!="number"||!Number.isFinite(e.nativeLimit)||e.nativeLimit<0))throw new TypeError(`invalid opts.nativeLimit=${e.nativeLimit} (${typeof e.nativeLimit})`);for(let t of["textDecoder","pointsOnDetect","imageOnRes\
ult","imageOnBitmap"])if(e[t]!==void 0&&typeof e[t]!="function")throw new TypeError(`invalid opts.${t}=${e[t]} (${typeof e[t]})`)},xe=(e,t,s,o)=>{let r=ge(e,'"img"');if(o&&(e.width>o.width||e.height>o.height))throw new RangeError(`"img" expected dimensions <= ${o.width}x${o.height}, got ${e.width}x${e.height}`);let i=e.data;if(!(i instanceof Uint8Array||i instanceof Uint8ClampedArray))throw new TypeError(
`"img.data" expected Uint8Array or Uint8ClampedArray, got ${typeof i}`);let c=i,n;if(t!==void 0){if(n=zt(t),!n)throw new TypeError(`invalid opts.format=${t} (${typeof t})`);if(s){let{offset:f,stride:a}=s,u=n.step*e.width,l=f+(e.height-1)*a+u;if(!Number.isSafeInteger(f)||!Number.isSafeInteger(a)||f<0||a<u||l>c.length)throw new RangeError(`"img.data" expected valid offset/stride for format=${t}, got\
 offset=${f}, stride=${a}, length=${c.length}`)}else{let f=n.step*r,a=n.step<=2;if(a&&c.length<f||!a&&c.length!==f)throw new RangeError(`"img.data" expected ${a?"at least ":""}${f} bytes for format=${t}, got ${c.length}`)}}else if(c.length===3*r)n=ye;else if(c.length===4*r)n=It;else throw new RangeError(`"img.data" expected ${3*r} or ${4*r} bytes without opts.format, got ${c.length}`);return n},je=(e,t,s,o)=>{
let r=new Int32Array(t.buffer,s,o),i=0;for(;i+3<o;i+=4){let c=r[i],n=r[i+1],f=r[i+2],a=r[i+3];e[i]=(c&255)+(c>>>7&510)+(c>>>16&255)>>2,e[i+1]=(n&255)+(n>>>7&510)+(n>>>16&255)>>2,e[i+2]=(f&255)+(f>>>7&510)+(f>>>16&255)>>2,e[i+3]=(a&255)+(a>>>7&510)+(a>>>16&255)>>2}for(;i<o;i++){let c=r[i];e[i]=(c&255)+(c>>>7&510)+(c>>>16&255)>>2}},He=(e,t,s,o)=>{let r=new Int32Array(t.buffer,s,3*o>>2),i=0,c=0;for(;i+
3<o;i+=4,c+=3){let n=r[c],f=r[c+1],a=r[c+2];e[i]=(n&255)+(n>>>7&510)+(n>>>16&255)>>2,e[i+1]=(n>>>24)+((f&255)<<1)+(f>>>8&255)>>2,e[i+2]=(f>>>16&255)+(f>>>23&510)+(a&255)>>2,e[i+3]=(a>>>8&255)+(a>>>15&510)+(a>>>24)>>2}for(let n=s-t.byteOffset+i*3;i<o;i++,n+=3)e[i]=t[n]+2*t[n+1]+t[n+2]>>2},le=(e,t,s,o,r)=>{let{step:i,bits:c}=xe(s,o,r,t),{width:n,height:f,data:a}=s,u=r?.stride||n*i,l=r?.offset||0;if(!(a===
e&&!l&&u===n&&i===1)){if(i===4&&Bt&&u===n*4&&(a.byteOffset+l&3)===0){je(e,a,a.byteOffset+l,n*f);return}if(i===3&&Bt&&u===n*3&&(a.byteOffset+l&3)===0){He(e,a,a.byteOffset+l,n*f);return}if(i===1&&u===n){e.set(a.subarray(l,l+n*f));return}for(let p=0;p<f;p++){let g=l+p*u,d=p*n;if(i===1)e.set(a.subarray(g,g+n),d);else if(i===2)for(let h=0;h<n;h++)e[d++]=(a[g]|a[g+1]<<8)>>>c-8,g+=i;else for(let h=0;h<n;h++)
e[d++]=a[g]+2*a[g+1]+a[g+2]>>2,g+=i}}},At=(e,t,s,o,r,i,c,n,f)=>{e[0]=t,e[1]=s,e[2]=o,e[3]=r,e[4]=i,e[5]=c,e[6]=n,e[7]=f},de=(e,t,s)=>t<0||s<0||t>=e.width||s>=e.height?-1:e.bitmap[s*e.words+(t>>>5)]>>>(t&31)&1,Me=(e,t,s,o,r)=>{let i=e+t+s+o+r;if(i<7)return 0;let c=i,n=3*i;return c<14*e&&14*e<n&&c<14*t&&14*t<n&&n<14*s&&14*s<9*i&&c<14*o&&14*o<n&&c<14*r&&14*r<n?i/7:0},pt=(e,t,s,o,r,i,c)=>{let n=0;if(r){
if(t<0||t>=e.width)return 0;let a=e.bitmap,u=e.words,l=e.height,p=1<<(t&31),g=i?p:0,d=s*u+(t>>>5);for(;s>=0&&s<l&&(a[d]&p)===g&&n<=c;)n++,s+=r,d+=r*u;return n}if(s<0||s>=e.height)return 0;let f=s*e.words;for(;t>=0&&t<e.width&&n<=c;){let a=t&31,u=i?~e.bitmap[f+(t>>>5)]:e.bitmap[f+(t>>>5)],l=o>0?u>>a:u<<31-a,p=o>0?Math.min(32-a,e.width-t):a+1,g=l?o>0?31-Math.clz32(l&-l):Math.clz32(l):32,d=Math.min(g,
p);if(n+=d,t+=o*d,g<p)break}return Math.min(n,Math.floor(c)+1)},jt=(e,t,s,o,r,i,c,n=!1)=>{let f=+!c,a=+c,u=pt(e,t,s,-o,-r,f,1/0),l=pt(e,t+o,s+r,o,r,f,1/0),p=u+l;if(p<2)return-1;let g=pt(e,t-o*u,s-r*u,-o,-r,a,i);if(g>=p)return-1;u+=g;let d=pt(e,t-o*u,s-r*u,-o,-r,f,i);if(d>=p)return-1;u+=d;let h=(o?t:s)-u,w=1+l,M=pt(e,t+o*w,s+r*w,o,r,a,i);if(M>=p)return-1;w+=M;let m=pt(e,t+o*w,s+r*w,o,r,f,i);return Me(
d,g,p,M,m)?n?(d+g+p+M+m)/7:h+1+d+g+p/2:-1},ve=(e,t,s,o=!1)=>{let r=3*t.ms;return jt(e,Math.round(t.x),Math.round(t.y),0,1,r,s,o)},Xt=(e,t,s)=>{let o=ve(e,t,s);if(o<0)return-1;let r=3*t.ms,i=jt(e,Math.round(t.x),Math.round(o),1,0,r,s);if(i<0)return-1;let c=Math.abs(i-t.x)+Math.abs(o-t.y);return t.x=i,t.y=o,c},he=(e,t)=>{let s=Xt(e,t.tl,t.inverted);if(s<0)return!1;let o=Xt(e,t.tr,t.inverted);if(o<0)
return!1;let r=Xt(e,t.bl,t.inverted);return r>=0&&s+o+r>0},Yt=(e,t,s)=>{let o=e.luma,r=i=>{let c=i?t.y:t.x,n=i?t.x:t.y,f=Math.ceil(t.ms),a=Math.round(c)-f,u=Math.round(c)+f,l=c,p=-1/0;for(let g=a;g<=u;g++)for(let d=5;d<=15;d+=2){let h=t.ms*d/10,w=Math.round(h/2),M=Math.ceil(3.5*h),m=0,b=0,A=0,k=0;for(let $=-M;$<=M;$++){let B=Math.abs($/h),E=B<1.5||B>=2.5;for(let x=-w;x<=w;x++){let v=Math.round(i?n+
x:g+$),O=Math.round(i?g+$:n+x);if(v<0||O<0||v>=e.width||O>=e.height)continue;let C=o[O*e.width+v];E?(m+=C,b++):(A+=C,k++)}}let y=A/k-m/b;s&&(y=-y),y>p&&(l=g,p=y)}return l};t.x=r(0),t.y=r(1)},Tt=(e,t,s)=>{let o=e[6]*t+e[7]*s+e[8];return{x:(e[0]*t+e[1]*s+e[2])/o,y:(e[3]*t+e[4]*s+e[5])/o}},ke=(e,t,s)=>{let o=ve(e,t,s,!0);return o<0?0:o},Qt=(e,t)=>{let s=ke(e,t,!1);return s?Math.sqrt(t.ms*s):0},ue=(e,t,s,o)=>{
let r=s.x-t.x,i=s.y-t.y,c=Kt(t,s);if(!c)return 0;let n=u=>{let l=ke(e,u,o);return l?Math.sqrt((r/c*u.ms)**2+(i/c*l)**2):0},f=n(t),a=n(s);return f&&a?(f+a)/2:0},Fe=e=>{let t=Math.ceil(e.width/7)*Math.ceil(e.height/7),s=e.inverted.length;if(s>=t)throw new Error(`finder storage exhausted at ${e.width}x${e.height}`);let o=Math.min(t,s*2),r=new Float64Array(o*4);r.set(e.patterns);let i=new Uint8Array(o);
return i.set(e.inverted),e.patterns=r,e.inverted=i,r},Ct=(e,t,s)=>{let o=t*4;s.x=e.patterns[o],s.y=e.patterns[o+1],s.ms=e.patterns[o+2]},Zt=(e,t,s)=>{let o=e.sets,r=t*5,i=s*5;for(let c=0;c<5;c++){let n=o[r+c];o[r+c]=o[i+c],o[i+c]=n}},me=(e,t)=>{let s=e.sets;for(let o=0;;){let r=o*2+1;if(r>=t)return;let i=r+1,c=i<t&&s[i*5]>s[r*5]?i:r;if(s[o*5]>=s[c*5])return;Zt(e,o,c),o=c}},pe=(e,t,s,o)=>{let r=0;for(let i=s-
1;i>=0;i--)r=gt(r,o)^e[t+i];return r},_t={resize(e,t,s,o,r,i){if(Bt&&(s&3)===0&&(o&1)===0&&(e.byteOffset&3)===0){let c=new Int32Array(e.buffer,e.byteOffset,s*(i<<1)>>2),n=s>>2,f=o>>1;for(let a=r;a<i;a++){let u=(a<<1)*n,l=u+n,p=a*o;for(let g=0;g<f;g++){let d=c[u+g],h=c[l+g],w=(d&16711935)+(h&16711935)+(d>>>8&16711935)+(h>>>8&16711935);t[p]=(w&65535)+2>>2,t[p+1]=(w>>>16)+2>>2,p+=2}}return}for(let c=r;c<
i;c++){let n=(c<<1)*s,f=c*o;for(let a=0;a<o;a++)t[f++]=e[n]+e[n+1]+e[n+s]+e[n+s+1]+2>>2,n+=2}},blocks(e,t,s){let o=e.luma,r=8,i=e.blockWidth,c=e.height-r,n=e.width-r,f=e.blocks;for(let a=t;a<s;a++){let u=kt(a*r,0,c);for(let l=0;l<i;l++){let p=kt(l*r,0,n),g=0,d=255,h=0,w=u*e.width+p;for(let m=0;m<r;m++){let b=o[w],A=o[w+1],k=o[w+2],y=o[w+3],$=o[w+4],B=o[w+5],E=o[w+6],x=o[w+7];g+=b+A+k+y+$+B+E+x,b<d&&
(d=b),A<d&&(d=A),k<d&&(d=k),y<d&&(d=y),$<d&&(d=$),B<d&&(d=B),E<d&&(d=E),x<d&&(d=x),b>h&&(h=b),A>h&&(h=A),k>h&&(h=k),y>h&&(h=y),$>h&&(h=$),B>h&&(h=B),E>h&&(h=E),x>h&&(h=x),w+=e.width}let M=Math.floor(g/r**2);if(h-d<=24&&(M=d/2,a>0&&l>0)){let m=f[(a-1)*i+l],b=f[a*i+l-1],A=f[(a-1)*i+l-1],k=(2*m+b+A)/4;d<k&&(M=k)}f[i*a+l]=M>>>0}}},bitmap(e,t,s){let o=e.luma,r=8,i=e.blockWidth,c=e.blockHeight,n=e.height-
r,f=e.width-r,a=e.blocks,u=(e.width&3)===0?e.lumaWords:void 0;for(let l=t;l<s;l++){let p=kt(l*r,0,n),g=kt(l,2,c-3),d=i*(g-2),h=a[d]+a[d+i]+a[d+2*i];h+=a[d+3*i]+a[d+4*i];let w=a[d+1]+a[d+1+i]+a[d+1+2*i];w+=a[d+1+3*i]+a[d+1+4*i];let M=a[d+2]+a[d+2+i]+a[d+2+2*i];M+=a[d+2+3*i]+a[d+2+4*i];let m=a[d+3]+a[d+3+i]+a[d+3+2*i];m+=a[d+3+3*i]+a[d+3+4*i];let b=a[d+4]+a[d+4+i]+a[d+4+2*i];b+=a[d+4+3*i]+a[d+4+4*i];
let A=h+w+M+m+b;for(let k=0;k<i;k++){let y=kt(k*r,0,f);if(k>2&&k<=i-3){let P=d+k+2;h=w,w=M,M=m,m=b,b=a[P]+a[P+i]+a[P+2*i],b+=a[P+3*i]+a[P+4*i],A=h+w+M+m+b}let $=A/25,B=Math.floor($);e.cuts[l*i+k]=B;let E=p*e.width+y,x=y&31,v=p*e.words+(y>>>5),O=255<<x,C=u!==void 0&&(E&3)===0&&B>=0,U=B+256<<16|B+256;for(let P=0;P<r;P++){let L=0;if(C){let T=u[E>>2],I=u[(E>>2)+1],R=U-(T&16711935),J=U-(T>>>8&16711935),
W=U-(I&16711935),Y=U-(I>>>8&16711935);L=R>>>8&1|J>>>7&2|R>>>22&4|J>>>21&8|W>>>4&16|Y>>>3&32|W>>>18&64|Y>>>17&128}else for(let T=0;T<r;T++)L|=+(o[E+T]<=$)<<T;if(e.bitmap[v]=e.bitmap[v]&~O|L<<x,x>24){let T=(1<<x-24)-1;e.bitmap[v+1]=e.bitmap[v+1]&~T|L>>>32-x}E+=e.width,v+=e.words}}}},find(e,t,s){let o=e.width,r=e.words,i=e.bitmap;for(let c=t;c<s;c+=2){let n=0,f=0,a=0,u=0,l=0,p=0,g=c*r,d=i[g],h=0,w=(d&
1)===1;for(let M=0;M<o;){let m=0;for(;;){let k=(w?~d:d)>>h,y=Math.min(32-h,o-M),$=k?31-Math.clz32(k&-k):32,B=Math.min($,y);if(m+=B,M+=B,h+=B,$<y||M>=o)break;d=i[++g],h=0}n=f,f=a,a=u,u=l,l=m,p++;let b=w;w=!w;t:{if((p|0)<5||a<=f||a<=u)break t;let A=!b,k=Me(n,f,a,u,l);if(!k)break t;let y=(M|0)-n-f-a-u-l,$=Math.round(y+n+f+a/2),B=k*3,E=jt(e,$,c|0,0,1,B,A);if(E<0)break t;let x=jt(e,$,Math.round(E),1,0,
B,A);if(x<0)break t;let v=e.patterns,O=+A;for(let P=0;P<e.patternCount;P++){let L=P*4;if((e.inverted[P]&1)!==O||Math.abs(v[L]-x)>=2*k||Math.abs(v[L+1]-E)>=2*k)continue;let T=v[L+3]+1;v[L]=(v[L]*v[L+3]+x)/T,v[L+1]=(v[L+1]*v[L+3]+E)/T,v[L+2]=(v[L+2]*v[L+3]+k)/T,v[L+3]=T;break t}let C=e.patternCount++,U=C*4;U+3>=v.length&&(v=Fe(e)),v[U]=x,v[U+1]=E,v[U+2]=k,v[U+3]=1,e.inverted[C]=O}}}}},we=e=>Math.round(
(e-17)/4)*4+17|0,Ne=e=>{let t=e.next();for(;!t.done;)t=e.next(0);return t.value},We=()=>{let e=globalThis;return typeof e.scheduler?.yield=="function"?e.scheduler.yield():new Promise(t=>e.setTimeout(t,0))},Ge=async(e,t)=>{let s=Math.min(t,8),o=Date.now();try{let r=e.next();for(;;){if(r.done)return r.value;let i=0;if(Date.now()-o>=s){let c=Date.now();await We(),i=Date.now()-c,o=Date.now()}r=e.next(
i)}}catch(r){throw e.return(void 0),r}},Jt=class{layers;opts;width;height;luma;grid=new Uint8Array(0);tmp8=new Uint8Array(0);codewords=new Uint8Array(0);tmp32=new Uint32Array(208);tmp64=new Float64Array(282);remainder=new Int32Array(8);payload=Wt.create();image;input;inFlight=!1;staged=!1;resized=!1;triple={tl:Vt(),tr:Vt(),bl:Vt(),inverted:!1,tlIndex:0,trIndex:0,blIndex:0};blocked=0;effort;timeLimit;nativeLimit;retryStart=0;retries=0;points;map=new Float64Array(
9);from=new Float64Array(9);to=new Float64Array(9);alignPoint={x:.1,y:.1};finePlane={d:new Uint8Array(0),cut:new Int16Array(0),W:0,H:0,bw:0,sh:0};invertedProjection=!1;decodedSize=0;beginOperation(){if(this.inFlight)throw new Error("scanner operation already in flight");this.inFlight=!0}endOperation(){this.inFlight=!1}constructor(t){be(t);let s=ge(t.maxSize,'"maxSize"'),o=Object.freeze({...t.maxSize}),
r=t.stride===void 0?1:t.stride;if(!Number.isSafeInteger(r)||r<1)throw new RangeError(`"stride" expected positive safe integer, got ${r}`);let i=s*r;if(!Number.isSafeInteger(i)||i>ce)throw new RangeError(`input arena expected <= ${ce} bytes, got ${s}*${r}`);this.effort=t.effort===void 0?1:t.effort,this.timeLimit=t.timeLimit===void 0?1e3/60:t.timeLimit,this.nativeLimit=t.nativeLimit===void 0?1/0:t.nativeLimit,
this.opts=Object.freeze({...t,effort:this.effort,maxSize:o,timeLimit:this.timeLimit}),this.width=0,this.height=0,this.luma=new Uint8Array(i),this.image={data:this.luma,height:0,width:0},this.input={data:this.luma,height:0,width:0};let c=[],n=o.width,f=o.height;for(let a=0;a<4&&!(a&&Math.min(n,f)<64);a++){let u=Math.ceil(n/8),l=Math.ceil(f/8),p=Math.min(64,Math.ceil(n/7)*Math.ceil(f/7)),g=a?new Uint8Array(
n*f):this.luma,d=new Uint8Array(u*l),h=new Int16Array(u*l),w=a?{luma:this.image,r:a}:void 0;c.push({bitmap:new Int32Array(Math.ceil(n/32)*f),blockHeight:0,blockWidth:0,blocks:d,cuts:h,height:0,luma:g,lumaWords:Bt?new Int32Array(g.buffer,g.byteOffset,g.length>>2):void 0,patternCount:0,patterns:new Float64Array(p*4),used:!1,width:0,words:0,plane:{d:g,cut:h,W:n,H:f,bw:Math.ceil(n/8),sh:Math.log2(8)},
context:{opts:this.opts,scale:1<<a,ox:0,oy:0,fine:w},search:!1,found:!1,inverted:new Uint8Array(p),setCount:0,setCursor:0,sets:new Float64Array(256*5),setsReady:!1,pickSum:-1,pickLo:0,pickHi:0}),n>>=1,f>>=1}this.layers=c}decodePayload(t,s,o){let r=Wt.decode(this.payload,t,s,o,!!this.opts.textDecoder);return r instanceof Error?r:Wt.finish(r,this.opts.textDecoder)}mapQuad(t){Gt(t,this.to),Gt(this.to,
this.from),_e(this.from,this.to),Be(t,t,this.from)}mapFinderQuad(t,s,o,r,i){At(this.from,3.5,3.5,s-3.5,3.5,s-6.5,s-6.5,3.5,s-3.5),At(this.to,o.tl.x,o.tl.y,o.tr.x,o.tr.y,r,i,o.bl.x,o.bl.y),this.mapQuad(t)}reserve(t){this.grid.length>=t*t||(this.grid=new Uint8Array(t*t),this.tmp8=new Uint8Array(t*t),this.codewords=new Uint8Array(Ht[(t-17)/4-1]))}setAlignments(t){if(t===1)return 0;let s=17+4*t-7,o=Math.
ceil((s-6)/28),r=Math.floor((s-6)/o);r&1?r++:(s-6)%o*2>=o&&(r+=2);let i=this.tmp8;i[0]=6;for(let c=1;c<o;c++)i[c]=s-(o-c)*r;return i[o]=s,o+1}addImage(t,s=this.opts.format){this.beginOperation();try{le(this.luma,this.opts.maxSize,t,s),this.stage(t)}finally{this.endOperation()}}stage({width:t,height:s}){this.width=t,this.image.width=t,this.height=s,this.image.height=s;let o=t,r=s;for(let i=0;i<this.
layers.length;i++){let c=this.layers[i],n=!i||Math.min(o,r)>=64;c.used=n,c.search=n&&(i>0||Math.min(o,r)<=this.nativeLimit||Math.min(o,r)<128),c.width=n?o:0,c.height=n?r:0,c.words=n?Math.ceil(o/32):0,c.blockWidth=n?Math.ceil(o/8):0,c.blockHeight=n?Math.ceil(r/8):0,c.patternCount=0,c.plane.W=c.width,c.plane.H=c.height,c.plane.bw=c.blockWidth,c.context.ox=0,c.context.oy=0,c.found=!1,c.setCount=0,c.setCursor=
0,c.setsReady=!1,c.pickSum=-1,o>>=1,r>>=1}this.staged=!0,this.resized=!1,this.blocked=0,this.retryStart=0,this.retries=0}clean(){this.beginOperation();try{this.payload.position=0,this.payload.bytes.fill(0);for(let t of Object.values(this))ArrayBuffer.isView(t)&&t.fill(0);for(let t of this.layers){for(let s of Object.values(t))ArrayBuffer.isView(s)&&s!==t.lumaWords&&(s!==t.luma||s!==this.luma)&&s.fill(
0);t.blockHeight=0,t.blockWidth=0,t.height=0,t.width=0,t.words=0,t.patternCount=0,t.setCount=0,t.setCursor=0,t.used=!1,t.search=!1,t.found=!1,t.setsReady=!1}this.width=0,this.image.width=0,this.height=0,this.image.height=0,this.staged=!1,this.resized=!1,this.blocked=0,this.points=void 0}finally{this.endOperation()}}processImage(t,s="I420",o={offset:0,stride:t.width*(zt(s)?.step||0)}){this.beginOperation();
try{this.input.width=t.width,this.input.height=t.height,le(this.luma,this.opts.maxSize,this.input,s,o),this.stage(t)}finally{this.endOperation()}}read(t,s,o,r){let i=Tt(s,o,r),c=Math.floor(i.x),n=Math.floor(i.y);return c<0||n<0||c>=t.W||n>=t.H?0:t.d[n*t.W+c]<=t.cut[(n>>t.sh)*t.bw+(c>>t.sh)]!==this.invertedProjection?1:0}perspective(t,s,o,r){let{tl:i,tr:c,bl:n}=t,f=Math.cbrt(s/o)**2,a=Math.cbrt(s/r)**
2,u=f+a-1;if(!u)return!1;let l=(f*c.x+a*n.x-i.x)/u,p=(f*c.y+a*n.y-i.y)/u,g=i.x-c.x+l-n.x,d=i.y-c.y+p-n.y;return(g||d)&&!((c.x-l)*(n.y-p)-(n.x-l)*(c.y-p))?!1:(At(this.to,i.x,i.y,c.x,c.y,l,p,n.x,n.y),Gt(this.map,this.to),!0)}searchAlign(t,s,o,r,i,c,n,f){let a=0,u=0,l=f?1/0:6;for(let g=-3;g<=3;g++)for(let d=-3;d<=3;d++){let h=d*n,w=g*n,M=l+ +f,m=0;for(let b=-2;b<=2&&m<M;b++)for(let A=-2;A<=2;A++){let k=!!this.
read(t,s,o+(i+h+A)/r,o+(c+w+b)/r),y=Math.abs(A)===2||Math.abs(b)===2;if(k!==(y||A===0&&b===0)&&++m>=M)break}m>l||!f&&m===l||m===l&&h*h+w*w>=a*a+u*u||(a=h,u=w,l=m)}if(l>5)return!1;let p=Tt(s,o+(i+a)/r,o+(c+u)/r);return this.alignPoint.x=p.x,this.alignPoint.y=p.y,!0}excluded(t,s){if(!this.blocked)return!1;let o=t.context.scale,r=(o-1)/2,i=4*s,c=o*t.patterns[i]+r,n=o*t.patterns[i+1]+r;for(let f of this.
layers){if(!f.found)continue;let a=f.context.scale,u=(a-1)/2,l=f.patterns;for(let p=0;p<f.patternCount;p++){let g=f.inverted[p];if(!(g&2)||!(g&4))continue;let d=4*p,h=4*l[d+2],w=4*l[d+3],M=a*(l[h]-l[d]),m=a*(l[h+1]-l[d+1]),b=a*(l[w]-l[d]),A=a*(l[w+1]-l[d+1]),k=M*A-m*b,y=c-(a*l[d]+u),$=n-(a*l[d+1]+u),B=(y*A-$*b)/k,E=($*M-y*m)/k,x=l[h+2];if(B>=-x&&B<=1+x&&E>=-x&&E<=1+x)return!0}}return!1}exclude(t){
for(let s=0;s<t.patternCount;s++)t.inverted[s]&2||!this.excluded(t,s)||(t.inverted[s]|=2,this.blocked++)}retain(t,s,o,r,i=0){let c=this.tmp64;if(o<r)return this.tmp32[o]=t,c[i+o]=s,o+1;let n=0;for(let f=1;f<o;f++)c[i+n]<c[i+f]&&(n=f);return s>=c[i+n]||(this.tmp32[n]=t,c[i+n]=s),o}makeTriple(t,s,o,r){let i=t.patterns,c=s*4,n=o*4,f=r*4,a=bt(i,c,n),u=bt(i,n,f),l=bt(i,c,f),p=r,g=s,d=o;u>=a&&u>=l?(p=s,
g=o,d=r):l>=u&&l>=a&&(p=o,g=s,d=r),Ct(t,p,this.triple.tl),Ct(t,g,this.triple.bl),Ct(t,d,this.triple.tr);let{tl:h,tr:w,bl:M}=this.triple;if((w.x-h.x)*(M.y-h.y)-(w.y-h.y)*(M.x-h.x)<0){let m=d;d=g,g=m,Ct(t,d,w),Ct(t,g,M)}return this.triple.tlIndex=p,this.triple.trIndex=d,this.triple.blIndex=g,this.triple}pickPolarity(t,s){let o=t.patterns,r=this.tmp32,i=0;for(let x=0;x<t.patternCount;x++){let v=t.inverted[x];
(v&1)!==s||v&2||o[x*4+3]>=2&&i++}let c=i>=3?2:1,n=0;for(let x=0;x<t.patternCount;x++){let v=t.inverted[x];if((v&1)!==s||v&2)continue;let O=o[x*4+3];O<c||(n=this.retain(x,-O,n,16,8))}if(n<3)return!1;let f=this.tmp32;f.fill(0,16);let a=this.layers.indexOf(t);for(let x=a+1;x<this.layers.length;x++){let v=this.layers[x];if(!v.used||!v.found)continue;let O=v.context.scale/t.context.scale,C=(O-1)/2;for(let U=0;U<
n;U++){let P=4*r[U],L=o[P+2],T=-1,I=-1,R=-1,J=1/0,W=1/0,Y=1/0;for(let X=0;X<v.patternCount;X++){if((v.inverted[X]&1)!==s||v.inverted[X]&2)continue;let q=4*X,st=O*v.patterns[q+2],z=Math.min(L,st),N=Math.max(L,st);if(N>2*z)continue;let Q=O*v.patterns[q]+C-o[P],it=O*v.patterns[q+1]+C-o[P+1],rt=Q*Q+it*it;rt>=4*N**2||rt>=Y||(rt<J?(R=I,Y=W,I=T,W=J,T=X,J=rt):rt<W?(R=I,Y=W,I=X,W=rt):(R=X,Y=rt))}let D=16+(x*
16+U)*3;f[D]=T+1,f[D+1]=I+1,f[D+2]=R+1}}let u=n===3?1.8:1.4,l=-1,p=-1,g=-1,d=0,h=1/0,w=0,M=1/0,m=0,b=-1,A=-1,k=-1,y=1/0;for(let x=0;x<n-2;x++){let v=r[x],O=v*4;for(let C=x+1;C<n-1;C++){let U=r[C],P=U*4,L=bt(o,O,P);for(let T=C+1;T<n;T++){let I=r[T],R=I*4,J=Math.min(o[O+2],o[P+2],o[R+2]),W=Math.max(o[O+2],o[P+2],o[R+2]),Y=Math.min(o[O+3],o[P+3],o[R+3]);if(W>u*J&&(n!==8||Y<4)){let rt=!1;t:for(let S=a+
1;S<this.layers.length;S++){let V=0,F=0;for(let H=0;H<3;H++){let j=H?H===1?C:T:x,G=16+(S*16+j)*3,K=0;for(let tt=0;tt<3;tt++){let ht=f[G+tt];if(!(!ht||ht===V||ht===F)){K=ht;break}}if(!K)continue t;H?H===1&&(F=K):V=K}rt=!0;break}if(!rt)continue}let D=bt(o,P,R),X=bt(o,O,R),q=Math.min(L,D,X),st=Math.max(L,D,X),z=L+D+X-q-st,N=Math.abs(st-2*z)+Math.abs(st-2*q),Q=o[O+3]+o[P+3]+o[R+3];if(N<h&&(h=N,d=st,w=
Q,l=v,p=U,g=I),n>8)continue;let it=N/st-.01*Q;it>=M||(M=it,m=Q,y=N/st,b=v,A=U,k=I)}}}if(l<0)return!1;let $=h/d;(n<=7&&$>=.08&&$<=.12||n>7&&n<=8&&m>=2*w&&m<=4*w)&&(l=b,p=A,g=k,$=y);let B=s*4,E=this.tmp64;return E[B]=l,E[B+1]=p,E[B+2]=g,E[B+3]=$,!0}timing(t,s,o){let r=0,i=0,c=0,n=o-16,f=6+.5;for(let a=8;a<o-8;a++){let u=a+.5,l=1-(a&1);if(this.read(t,s,u,f)===l&&r++,this.read(t,s,f,u)===l&&i++,c++,100*
(r+i+2*(n-c))<150*n&&r!==c&&i!==c)return!1}return 100*(r+i)>=150*n||r===n||i===n}findBasicAlign(t,s,o,r){let i=Math.max(Math.round(5*r),8),c=!1,n=1/0,f=Math.max(1,Math.round(o-i)),a=Math.min(t.height-2,Math.round(o+i)),u=Math.max(1,Math.round(s-i)),l=Math.min(t.width-2,Math.round(s+i)),p=+!this.invertedProjection,g=Math.ceil(3*r)-1;for(let d=f;d<=a;d++){let h=u;for(de(t,h-1,d)===p&&(h+=pt(t,h,d,1,
0,p,1/0));h<=l&&(h+=pt(t,h,d,1,0,1-p,1/0),!(h>l));){let w=pt(t,h,d,1,0,p,l+1-h),M=h+w/2,m=Math.round(M);if(h+=w+1,w<.4*r||w>2.5*r)continue;let b=pt(t,m,d-1,0,-1,p,g),A=pt(t,m,d+1,0,1,p,g),k=b+A+1;if(k<.4*r||k>2.5*r)continue;let y=d-b+k/2,$=(M-s)*(M-s)+(y-o)*(y-o);$<n&&(n=$,c=!0,this.alignPoint.x=M,this.alignPoint.y=y)}}return c}report(t,s,o,r,i,c){if(!c.opts.pointsOnDetect)return;let{tl:n,tr:f,bl:a}=t,
{scale:u,ox:l,oy:p}=c,g=(E,x)=>{let v={x:E.x*u+l,y:E.y*u+p};return x!==void 0&&(v.moduleSize=x*u),v},d=this.map;this.mapFinderQuad(d,i,t,s.x,s.y);let h=(E,x)=>g(Tt(d,E,x)),w=(E,x,v,O)=>[h(E,x),h(v,x),h(v,O),h(E,O)],M=(E,x,v,O,C)=>{let U=g(E,x),P=h(v,O),L=w(v-C,O-C,v+C,O+C),T=U.x-P.x,I=U.y-P.y;if(T||I)for(let R of L)R.x+=T,R.y+=I;return{...U,corners:L}},m=3.5,b=1,A=w(0,0,i,i),k=A.map(E=>E.x),y=A.map(
E=>E.y),$=Math.min(...k),B=Math.min(...y);this.points={tl:M(n,n.ms,m,m,m),tr:M(f,f.ms,i-m,m,m),br:h(i-m,i-m),bl:M(a,a.ms,m,i-m,m),aligners:o.map(({point:E,x,y:v})=>M(E,r,x,v,5/2)),bounds:A,outline:w(-b,-b,i+b,i+b),boundingBox:{x:$,y:B,width:Math.max(...k)-$,height:Math.max(...y)-B}}}upgrade(t,s,o){let r=o.fine;if(!r)return 0;let i=1<<r.r,c=(i-1)/2,n=this.to;for(let u=0;u<6;u++)n[u]=i*s[u]+c*s[6+u%
3];n[6]=s[6],n[7]=s[7],n[8]=s[8];let f=this.finePlane,a=t.sh+r.r;return f.d=r.luma.data,f.cut=t.cut,f.W=Math.min(r.luma.width,t.bw<<a),f.H=Math.min(r.luma.height,(t.cut.length/t.bw|0)<<a),f.bw=t.bw,f.sh=a,i}decodeGrid(t){let s=this.decodeOriented(t);if(!(s instanceof Error))return s;let o=this.grid;for(let i=1;i<t;i++)for(let c=0;c<i;c++){let n=i*t+c,f=c*t+i,a=o[n];o[n]=o[f],o[f]=a}let r=this.decodeOriented(
t);return r instanceof Error?s:r}decodeOriented(t){let s=nt.format;if(!ae(this.grid,t))s=nt.version;else{let o=this.grid,r=0,i=0;for(let m=0;m<15;m++){let b=m<6?o[m*t+8]:m<8?o[(m+1)*t+8]:m===8?o[8*t+7]:o[8*t+14-m],A=m<8?o[8*t+t-1-m]:o[(t-15+m)*t+8];r|=b<<m,i|=A<<m}let c=-1,n=-1,f=0,a=0,u=0,l=0;for(let m=0;m<Ot.length;m++)for(let b=0;b<8;b++){let A=se(Ot[m],b),k=vt(A^r),y=vt(A^i);k<=3&&(c=m,f=b,u=k),
y<=3&&(n=m,a=b,l=y)}let p=c===n&&f===a,g=n>=0&&(c<0||!p&&l<u),d=c<0?-1:c<<3|f,h=n<0?-1:n<<3|a,w=g?h:d,M=g?d:n>=0&&!p?h:-1;for(let m=w;m>=0;){t:{let b=m>>3,A=m&7,k=(t-17)/4,y=this.tmp8;y.fill(0,0,t*t);for(let S=0;S<3;S++){let V=S===1?t-7:0,F=S===2?t-7:0;for(let H=-1;H<8;H++)for(let j=-1;j<8;j++){let G=V+j,K=F+H;G>=0&&K>=0&&G<t&&K<t&&(y[K*t+G]=1)}}let $=this.setAlignments(k),B=this.tmp8;for(let S=0;S<
$;S++)for(let V=0;V<$;V++){let F=B[V],H=B[S];if(!y[H*t+F])for(let j=-2;j<=2;j++)for(let G=-2;G<=2;G++)y[(H+j)*t+F+G]=1}for(let S=0;S<t;S++)y[6*t+S]=1,y[S*t+6]=1;for(let S=0;S<=8;S++)y[S*t+8]=1,y[8*t+S]=1,S<8&&(y[8*t+t-1-S]=1,y[(t-1-S)*t+8]=1);if(k>=7)for(let S=0;S<18;S++){let V=t-11+S%3,F=S/3|0;y[F*t+V]=1,y[V*t+F]=1}let E=this.codewords,x=Ht[k-1],v=8*x,O=this.grid,C=0,U=0,P=-1,L=t-1;for(let S=t-1;S>
0;S-=2){S===6&&(S=5);let V=0,F=0;for(let j=0;j<12;j++)V|=(Ft(S,j)>>A&1)<<j,F|=(Ft(S-1,j)>>A&1)<<j;let H=L%12;for(;;){let j=L*t;for(let G=0;G<2;G++){let K=S-G;y[j+K]||(C<v&&(U=U<<1|O[j+K]^(G?F:V)>>H&1,(C&7)===7&&(E[C>>3]=U,U=0)),C++)}if(L+P<0||L+P>=t)break;L+=P,H+=P,H<0?H=11:H===12&&(H=0)}P=-P}let T=Ot[b],I=ne[T][k-1],R=oe[T][k-1],J=Math.floor(x/R)-I,W=R-x%R,Y=0,D=I,X=2*I+1,q=3*I+2,st=4*I+3,z=J+I,N=y,
Q=0;for(let S=0;S<2;S++)for(let V=0;V<(S?I:J+1);V++)for(let F=0;F<R;F++){let H=z+ +(F>=W);if(!S&&V>=H-I)continue;let j=st+F*z+Math.max(0,F-W);N[j+(S?H-I:0)+V]=E[Q++]}let it=x-I*R,rt=E;Q=0;for(let S=0;S<R;S++){let V=st+S*z+Math.max(0,S-W),F=z+ +(S>=W),H=!1;e:{let G=re(I).mul32,K=this.remainder,tt=I+3>>2,ht=tt-1;K.fill(0,0,tt);for(let _=0;_<F;_++){let et=(N[V+_]^K[0]&255)*tt;for(let ft=0;ft<ht;ft++)
K[ft]=(K[ft]>>>8|K[ft+1]<<24)^G[et+ft];K[ht]=K[ht]>>>8^G[et+ht]}let Mt=0;for(let _=0;_<tt;_++)Mt|=K[_];if(!Mt){H=!0;break e}for(let _=0;_<I;_++)y[q+_]=K[_>>2]>>(_&3)*8&255;for(let _=0;_<I;_++){let et=0;for(let ft=0;ft<I;ft++)et=gt(et,Ut[_])^y[q+ft];y[Y+_]=gt(et,Ut[255-_*I%255])}y.fill(0,D,D+I+1),y.fill(0,X,X+I+1),y[D]=1,y[X]=1;let ut=1,xt=1,ot=0,Z=1,ct=1;for(let _=0;_<I;_++){let et=y[Y+_];for(let lt=1;lt<=
ot;lt++)et^=gt(y[D+lt],y[Y+_-lt]);if(!et){Z++;continue}let ft=gt(et,Pt(ct)),yt=Math.max(ut,xt+Z);for(let lt=0;lt<yt;lt++)y[q+lt]=(lt<ut?y[D+lt]:0)^(lt>=Z&&lt-Z<xt?gt(ft,y[X+lt-Z]):0);2*ot<=_?(y.copyWithin(X,D,D+ut),xt=ut,ot=_+1-ot,ct=et,Z=1):Z++,y.copyWithin(D,q,q+yt),ut=yt}for(;ut>1&&!y[D+ut-1];)ut--;let dt=ut-1;if(!dt||2*dt>I)break e;let wt=X;y.fill(0,wt,wt+I);for(let _=0;_<ut;_++)for(let et=0;_+
et<I;et++)y[wt+_+et]^=gt(y[D+_],y[Y+et]);let mt=q,at=0;for(let _=1;_<256&&at<dt;_++)pe(y,D,ut,_)||(y[mt+at++]=Pt(_));if(at!==dt)break e;for(let _=0;_<at;_++){let et=y[mt+_],ft=F-1-Rt[et];if(ft<0)break e;let yt=Pt(et),lt=1;for(let St=0;St<at;St++)_!==St&&(lt=gt(lt,1^gt(y[mt+St],yt)));N[V+ft]^=gt(pe(y,wt,I,yt),Pt(lt))}H=!0}if(!H){s=nt.rs;break t}let j=V+F-I;for(let G=V;G<j;G++)rt[Q++]=N[G]}s=this.decodePayload(
rt,it,k)}if(!(s instanceof Error))break;m=m===w?M:-1}}return s}projectQuad(t,s,o,r,i,c,n){let{W:f,H:a,d:u,cut:l,sh:p,bw:g}=t,d=this.grid,h=this.invertedProjection,w=s[0],M=s[1],m=s[2],b=s[3],A=s[4],k=s[5],y=s[6],$=s[7],B=s[8];for(let E=c;E<n;E++){let x=E+.5,v=M*x,O=A*x,C=$*x;for(let U=r;U<i;U++){let P=U+.5,L=y*P+C+B,T=Math.floor((w*P+v+m)/L),I=Math.floor((b*P+O+k)/L),R=0;T>=0&&I>=0&&T<f&&I<a&&(R=u[I*
f+T]<=l[(I>>p)*g+(T>>p)]!==h?1:0),d[E*o+U]=R}}}projectMap(t,s,o){let r=this.timing(t,s,o);return r&&this.projectQuad(t,s,o,0,o,0,o),r?this.decodeGrid(o):nt.timing}confirm(t,s,o){let r=this.timing(t,s,o);if(r){for(let i=0;i<18;i++){let c=o-11+i%3,n=i/3|0;this.grid[n*o+c]=this.read(t,s,c+.5,n+.5),this.grid[c*o+n]=this.read(t,s,n+.5,c+.5)}r=ae(this.grid,o)}return r}projectWith(t,s,o){let r=s.inverted;
this.invertedProjection=r;let i=t.plane,c=s,n=t.context,f=nt.dimension;t:{let{tl:a,tr:u,bl:l}=c,p=(a.ms+u.ms+l.ms)/3,g=Math.min(a.ms,u.ms,l.ms),d=Math.max(a.ms,u.ms,l.ms),h=u.x-a.x,w=u.y-a.y,M=l.x-a.x,m=l.y-a.y,b=Math.abs(h*m-w*M),A=Math.max(Math.abs(w),Math.abs(m)),k=a.ms+u.ms+l.ms-g-d,y=A>0&&k>0?b/(A*k)+7:1/0,$=Kt(a,u),B=o?$/o+7:d>10/9*g?$*2/(a.ms+u.ms)+7:y,E=we(B),x=A>0&&p>0?b/(A*p)+7:1/0,v=we(
x);for(let O=0;O<4;O++){let C=O===0?E:O===1?v:O===2?E-4:E+4,U=O===1?x:B;if(O>0&&C===E||O>1&&C===v||C<21||C>177||Math.abs(C-U)>6)continue;this.decodedSize=C,this.reserve(C);let P=1-(3.5-.5)/(C-7),L=a.x+(u.x-a.x+l.x-a.x)*P,T=a.y+(u.y-a.y+l.y-a.y)*P,I=!1;if(C>=25)if(r||!this.perspective(c,c.tl.ms,c.tr.ms,c.bl.ms))I=this.findBasicAlign(t,L,T,p);else{let J=u.x+l.x-2*a.x,W=u.y+l.y-2*a.y,Y=(J*(L-a.x)+W*(T-
a.y))/(J*J+W*W),D=this.map,X=(D[6]+D[7])*Y+D[8],q=((D[0]+D[1])*Y+D[2])/X-L,st=((D[3]+D[4])*Y+D[5])/X-T;if(q*q+st*st<=9*p*p)I=this.findBasicAlign(t,L,T,p);else{let z=Qt(t,a),N=Qt(t,u),Q=Qt(t,l);if(z&&N&&Q&&this.perspective(c,z,N,Q)){let it=3/(1-Y);I=this.searchAlign(i,D,Y,it,0,0,1,!1)}}}f=nt.alignment;let R=I?2:1;for(let J=0;J<R;J++){let W=!J&&I,Y=W?this.alignPoint.x:L,D=W?this.alignPoint.y:T,X=n.opts.
pointsOnDetect?{x:Y,y:D}:void 0;if(n.opts.pointsOnDetect){let z=C-6.5,N=W?[{point:this.alignPoint,x:z,y:z}]:[];this.report(c,X,N,p,C,n)}let q=this.map;this.mapFinderQuad(q,C,c,Y,D);let st=(C-17)/4;if(st<7){if(f=this.projectMap(i,q,C),!(f instanceof Error)||this.upgrade(i,q,n)&&(f=this.projectMap(this.finePlane,this.to,C),!(f instanceof Error)))break t}else{let z=this.upgrade(i,q,n),N=z?this.finePlane:
i,Q=z?this.to:q,it=this.confirm(N,Q,C);if(!it&&z&&(it=this.confirm(i,q,C)),it){e:{let S=N===this.finePlane?z:1,V=(S-1)/2,F=this.setAlignments(st),H=this.tmp8,j=this.tmp64,G=this.tmp64,K=H[F-1],tt=.5,ht=0,Mt=0,ut=0,xt=!1;for(let ot=0;ot<F;ot++)for(let Z=0;Z<F;Z++){let ct=H[Z],dt=H[ot],wt=ct===6&&(dt===6||dt===K)||ct===K&&dt===6,mt=(ot*F+Z)*2;if(!wt&&this.searchAlign(N,Q,tt,1,ct,dt,tt,!0)){let at=98+
ht*4;G[at]=this.alignPoint.x,G[at+1]=this.alignPoint.y,G[at+2]=ct+tt,G[at+3]=dt+tt,ht++,ct===K&&dt===K&&(xt=!0,Mt=this.alignPoint.x,ut=this.alignPoint.y),j[mt]=this.alignPoint.x,j[mt+1]=this.alignPoint.y}else{let at=Tt(Q,ct+tt,dt+tt);j[mt]=at.x,j[mt+1]=at.y}}if(!ht){f=nt.alignment;break e}for(let ot=0;ot<F-1;ot++)for(let Z=0;Z<F-1;Z++){let ct=H[Z],dt=H[Z+1],wt=H[ot],mt=H[ot+1],at=(ot*F+Z)*2,_=at+2,
et=((ot+1)*F+Z)*2,ft=et+2,yt=this.map;At(this.from,ct+tt,wt+tt,dt+tt,wt+tt,dt+tt,mt+tt,ct+tt,mt+tt),At(this.to,j[at],j[at+1],j[_],j[_+1],j[ft],j[ft+1],j[et],j[et+1]),this.mapQuad(yt),this.projectQuad(N,yt,C,Z?ct:0,Z===F-2?C:dt,ot?wt:0,ot===F-2?C:mt)}if(n.opts.pointsOnDetect){let ot=[];for(let Z=0;Z<ht;Z++){let ct=98+Z*4;ot.push({point:{x:(G[ct]-V)/S,y:(G[ct+1]-V)/S},x:G[ct+2],y:G[ct+3]})}this.report(
c,xt?{x:(Mt-V)/S,y:(ut-V)/S}:X,ot,p,C,n)}f=this.decodeGrid(C)}if(!(f instanceof Error)||(f=this.projectMap(N,Q,C),!(f instanceof Error))||z&&(f=this.projectMap(i,q,C),!(f instanceof Error)))break t}else f=nt.version}}}}return this.invertedProjection=!1,f}*scan(t){if(!this.staged)throw new Error("expected addImage before decode");let s=this.layers;this.points=void 0;let o=nt.finder;if(!this.resized){
for(let r=1;r<s.length;r++){let i=s[r];if(!i.used)break;let c=s[r-1].luma,n=i.luma,f=s[r-1].width,a=t?64:i.height;for(let u=0;u<i.height;u+=a)_t.resize(c,n,f,i.width,u,Math.min(i.height,u+a)),t&&u+a<i.height&&(this.retryStart+=yield)}this.resized=!0}t:for(let r=!0;;r=!1){let i=!1;for(let c=s.length-1;c>=0;c--){if(!r&&(!this.retries||this.timeLimit!==1/0&&Date.now()-this.retryStart>=this.timeLimit))
break t;let n=s[c];if(!n.used||!n.search)continue;if(!n.found){let d=n.blockHeight,h=t?16:d;for(let m=0;m<d;m+=h)_t.blocks(n,m,Math.min(d,m+h)),t&&m+h<d&&(this.retryStart+=yield);n.bitmap.fill(0,0,n.words*n.height);for(let m=0;m<d;m+=h)_t.bitmap(n,m,Math.min(d,m+h)),t&&m+h<d&&(this.retryStart+=yield);this.opts.imageOnBitmap&&this.opts.imageOnBitmap(fe(n.width,n.height,(m,b)=>de(n,m,b))),n.patternCount=
0;let M=t?32:n.height;for(let m=0;m<n.height;m+=M)_t.find(n,m,Math.min(n.height,m+M)),t&&m+M<n.height&&(this.retryStart+=yield);n.found=!0}let f;if(r){this.exclude(n);let d=this.pickPolarity(n,0),h=this.pickPolarity(n,1);if(d||h){let w=this.tmp64,M=n.patterns,m=0;if(h){let $=d?M[w[0]*4+3]+M[w[1]*4+3]+M[w[2]*4+3]:0,B=M[w[4]*4+3]+M[w[5]*4+3]+M[w[6]*4+3];(!d||(w[7]+.1)*$<(w[3]+.1)*B)&&(m=1)}let b=m*4,
A=w[b]|0,k=w[b+1]|0,y=w[b+2]|0;n.pickSum=A+k+y,n.pickLo=Math.min(A,k,y),n.pickHi=Math.max(A,k,y),f=this.makeTriple(n,A,k,y),f.inverted=m===1}}else{e:{if(n.setsReady)break e;n.setsReady=!0,n.setCount=0,n.setCursor=0;let h=0;for(let b=0;b<n.patternCount;b++)n.inverted[b]&2||h++;if(h<3)break e;let w=n.patterns,M=this.tmp32,m=h>5;for(let b=0;b<n.patternCount-2;b++){t&&b&&!(b&7)&&(this.retryStart+=yield);
let A=n.inverted[b];if(A&2)continue;let k=!!(A&1),y=b*4,$=w[y+2]*177*1.5,B=$*$,E=0;for(let x=b+1;x<n.patternCount;x++){let v=n.inverted[x];if(v&2||!!(v&1)!==k)continue;let O=x*4,C=Math.min(w[y+2],w[O+2]),U=Math.max(w[y+2],w[O+2]);if(m&&U>2.4*C+2/7)continue;let P=w[y]-w[O],L=w[y+1]-w[O+1],T=P*P+L*L;if(T>B)continue;let I=T/w[O+3];E=this.retain(x,I,E,15)}for(let x=0;x<E-1;x++){let v=M[x],O=v*4,C=bt(w,
y,O);for(let U=x+1;U<E;U++){let P=M[U],L=P*4,T=bt(w,O,L),I=bt(w,y,L),R=Math.min(C,T,I),J=Math.max(C,T,I),W=C+T+I-R-J;if(!R||!W||m&&(R>4*W||W>4*R))continue;let Y=Math.sqrt(R),D=Math.sqrt(W),X=(Y+D)/(2*((w[y+2]+w[O+2]+w[L+2])/3))+7;if(X<21*.8||X>177*1.5)continue;let q=(R+W-J)/(2*Math.sqrt(R*W));if(m&&Math.abs(q)>.5)continue;let st=w[y+3]+w[O+3]+w[L+3],z=(Y+D+Math.abs(Y-D))/st;n:{let N=n.sets,Q=n.setCount;
if(Q<256)n.setCount++;else{if(z>=N[0])break n;Q=0}let it=Q*5;for(N[it]=z,N[it+1]=+k,N[it+2]=b,N[it+3]=v,N[it+4]=P;Q;){let rt=Q-1>>1;if(N[rt*5]>=N[Q*5])break n;Zt(n,rt,Q),Q=rt}me(n,n.setCount)}}}}for(let b=n.setCount-1;b>0;b--)Zt(n,0,b),me(n,b)}let d=n.sets;for(;n.setCursor<n.setCount;){let h=n.setCursor++*5,w=d[h+2]|0,M=d[h+3]|0,m=d[h+4]|0;if(!(n.inverted[w]&2||n.inverted[M]&2||n.inverted[m]&2)&&!(w+
M+m===n.pickSum&&Math.min(w,M,m)===n.pickLo&&Math.max(w,M,m)===n.pickHi)){f=this.makeTriple(n,w,M,m),f.inverted=!!d[h+1];break}}}if(!f){t&&(this.retryStart+=yield);continue}!r&&this.retries!==1/0&&this.retries--,i=!0;let a=!this.blocked&&Math.abs(f.tr.y-f.tl.y)>Math.abs(f.tr.x-f.tl.x)?ue(n,f.tl,f.tr,f.inverted):0,u=!!(a&&Kt(f.tl,f.tr)/a+7>=45);u&&(Yt(n,f.tl,f.inverted),Yt(n,f.tr,f.inverted),Yt(n,f.
bl,f.inverted),he(n,f),a=ue(n,f.tl,f.tr,f.inverted));let l=this.projectWith(n,f,a);l instanceof Error&&!u&&he(n,f)&&(l=this.projectWith(n,f,a));let p=n.context.opts,g=l;if(!(l instanceof Error)){p.imageOnResult&&p.imageOnResult(fe(this.decodedSize,this.decodedSize,(b,A)=>this.grid[A*this.decodedSize+b]));let d=3.5/(this.decodedSize-7),h=n.patterns,w=4*f.tlIndex,M=4*f.trIndex,m=4*f.blIndex;h[w]=f.tl.
x,h[w+1]=f.tl.y,h[w+2]=f.trIndex,h[w+3]=f.blIndex,h[M]=f.tr.x,h[M+1]=f.tr.y,h[M+2]=d,h[m]=f.bl.x,h[m+1]=f.bl.y,n.inverted[f.tlIndex]&2||this.blocked++,n.inverted[f.trIndex]&2||this.blocked++,n.inverted[f.blIndex]&2||this.blocked++,n.inverted[f.tlIndex]|=6,n.inverted[f.trIndex]|=10,n.inverted[f.blIndex]|=10;for(let b of s)b.found&&this.exclude(b);this.points&&this.opts.pointsOnDetect?.(this.points,
g)}if(!(g instanceof Error))return g;o=g,t&&(this.retryStart+=yield)}if(!r&&!i)break}return this.points&&this.opts.pointsOnDetect?.(this.points,o),o}*walk(t,s){this.retryStart=Date.now(),this.retries=this.effort===1/0?1/0:this.effort-1;let o=[];for(;;){let r=yield*this.scan(t);if(o.push(r),!s||r instanceof Error)return o;t&&(this.retryStart+=yield)}}decode(t=!1){this.beginOperation();try{return Ne(
this.walk(!1,t))}finally{this.endOperation()}}async decodeAsync(t=!1){this.beginOperation();try{return await Ge(this.walk(!0,t),this.timeLimit)}finally{this.endOperation()}}},Ve=(e,t={})=>{be(t),xe(e,t.format);let s=new Jt({...t,maxSize:{height:e.height,width:e.width}});try{s.addImage(e,t.format);let o=s.decode()[0];if(o instanceof Error)throw new Error(o.message);return o}finally{s.clean()}};var Ee=Ve;function Ze(e,t){[t.width,t.height]=[e.videoWidth,e.videoHeight];let s=t.getContext("2d",{willReadFrequently:!0});if(!s||t.width===0)return null;s.drawImage(e,0,0);try{return Ee(s.getImageData(0,0,t.width,t.height))}catch{return null}}export{Ze as codeIn};
/* This file includes:

preact

The MIT License (MIT)

Copyright (c) 2015-present Jason Miller

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the "Software"), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in all
copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED "AS IS", WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN THE
SOFTWARE.

@noble/ciphers

The MIT License (MIT)

Copyright (c) 2022 Paul Miller (https://paulmillr.com)
Copyright (c) 2016 Thomas Pornin <pornin@bolet.org>

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the “Software”), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in
all copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED “AS IS”, WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN
THE SOFTWARE.
@noble/curves

The MIT License (MIT)

Copyright (c) 2022 Paul Miller (https://paulmillr.com)

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the “Software”), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in
all copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED “AS IS”, WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN
THE SOFTWARE.
@noble/hashes

The MIT License (MIT)

Copyright (c) 2022 Paul Miller (https://paulmillr.com)

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the “Software”), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in
all copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED “AS IS”, WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN
THE SOFTWARE.
@scure/base

The MIT License (MIT)

Copyright (c) 2022 Paul Miller (https://paulmillr.com)

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the “Software”), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in
all copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED “AS IS”, WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN
THE SOFTWARE.

qr

The MIT License (MIT)

Copyright (c) 2023 Paul Miller (https://paulmillr.com)

Permission is hereby granted, free of charge, to any person obtaining a copy
of this software and associated documentation files (the “Software”), to deal
in the Software without restriction, including without limitation the rights
to use, copy, modify, merge, publish, distribute, sublicense, and/or sell
copies of the Software, and to permit persons to whom the Software is
furnished to do so, subject to the following conditions:

The above copyright notice and this permission notice shall be included in
all copies or substantial portions of the Software.

THE SOFTWARE IS PROVIDED “AS IS”, WITHOUT WARRANTY OF ANY KIND, EXPRESS OR
IMPLIED, INCLUDING BUT NOT LIMITED TO THE WARRANTIES OF MERCHANTABILITY,
FITNESS FOR A PARTICULAR PURPOSE AND NONINFRINGEMENT. IN NO EVENT SHALL THE
AUTHORS OR COPYRIGHT HOLDERS BE LIABLE FOR ANY CLAIM, DAMAGES OR OTHER
LIABILITY, WHETHER IN AN ACTION OF CONTRACT, TORT OR OTHERWISE, ARISING FROM,
OUT OF OR IN CONNECTION WITH THE SOFTWARE OR THE USE OR OTHER DEALINGS IN
THE SOFTWARE.*/
