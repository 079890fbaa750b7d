# When JSON meant another value

A contract's interface lets clients send and read JSON. The round-trip tests used types that the treasury uses, and reading the
conversions for types that it does not found two ways to get a wrong value with no error.

## An option of nothing

An option was `null` or its value, and so is the unit. So `Some(())` and `Some(None)` were both shown as `null`: a view that
returned a lookup in a `Map<Address, ()>` always seemed to say no.

| Option | Why not, or why |
| --- | --- |
| refuse such types | `Option<Option<T>>` is the usual way to say "leave, clear or set" |
| write every option as `{"Some": value}` | changes every client, for the rare case |
| **put the value in an array only if it could be `null`** | the type says when, and all other JSON is unchanged |

## Variants that borsh numbers differently

`#[data]` describes an enum's variants by position. For `enum Vote { Yes = 1, No = 0 }`, borsh's own error message suggests
`#[borsh(use_discriminant = true)]`, and with that the byte for `"Yes"` was decoded as `No`. A `#[cfg]` on a variant or a field does the
same, since the macro sees the item before the compiler removes that part, and borsh sees it after. The interface could have carried
the numbers, but a macro cannot evaluate a `cfg`, so all of these are now compile errors.
