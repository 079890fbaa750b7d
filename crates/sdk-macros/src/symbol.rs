//! The name under which a method is handed to the linker.
//!
//! Exports share a name space with the functions that the compiler calls for floats and memory. A
//! method `round` would thus be what `f64::round` runs. Such a method gets a longer name, which
//! `marrowgate contract build` takes off once the module is linked.

/// The compiler has each of these for `f64`, and may have it with any of the other [`WIDTHS`].
const OF_FLOATS: &str = "acos acosh asin asinh atan atan2 atanh cbrt ceil copysign cos cosh erf erfc exp \
    exp10 exp2 expm1 fabs fdim floor fma fmax fmaximum fmaximum_num fmin fminimum fminimum_num fmod frexp \
    hypot ldexp log log10 log1p log2 modf nearbyint pow rint round roundeven sin sincos sinh sqrt tan tanh \
    tgamma trunc";
const WIDTHS: [&str; 4] = ["", "f", "f16", "f128"];
const OTHERS: &str = "bcmp lgamma_r lgammaf_r memcmp memcpy memmove memset strlen";

pub(crate) fn of_method(name: &str) -> String {
    let is_in = |list: &str, name: &str| list.split(' ').any(|it| it == name);
    let mut stems = WIDTHS.iter().filter_map(|width| name.strip_suffix(width));
    match name.starts_with("__") || is_in(OTHERS, name) || stems.any(|it| is_in(OF_FLOATS, it)) {
        true => format!("marrowgate.method {name}"),
        false => name.into(),
    }
}
