// The host functions that this contract uses. docs/reference/host-interface.md lists them all.

@external("marrowgate", "input")
export declare function input(out: usize, cap: i32): i32;

@external("marrowgate", "output")
export declare function output(bytes: usize, len: i32): void;

@external("marrowgate", "context")
export declare function context(out: usize): void;

@external("marrowgate", "fail")
export declare function fail(message: usize, len: i32): void;

@external("marrowgate", "event")
export declare function event(name: usize, nameLen: i32, data: usize, dataLen: i32): void;

@external("marrowgate", "storage_get")
export declare function storageGet(store: i32, key: usize, keyLen: i32, out: usize, cap: i32): i32;

@external("marrowgate", "storage_set")
export declare function storageSet(key: usize, keyLen: i32, value: usize, valueLen: i32): void;
