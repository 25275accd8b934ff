//! The stored twin of a live struct.

/// The stored form of `Live`. A plain value is its own.
pub trait Frozen<Live> {
    /// Copies what is stored of `live`, and nothing else.
    fn of(live: &Live) -> Self;
}

impl<T: Clone> Frozen<T> for T {
    fn of(live: &T) -> T {
        live.clone()
    }
}

/// Declares a struct that is stored by position and so never changes, with conversions from and to
/// the live struct, which may.
///
/// A field is a plain value, another frozen struct, or a list of those if it is marked `each`. The
/// live fields that it goes `without` must be named, so that a new one does not compile until someone
/// has decided whether it is stored. They come back as their defaults.
#[macro_export]
macro_rules! frozen {
    (
        $(#[$doc:meta])*
        $visibility:vis struct $name:ident of $live:path {
            $($(#[$attribute:meta])* $field:ident $($each:ident)?: $type:ty,)*
        } $(without { $($other:ident),* })?
    ) => {
        $(#[$doc])*
        #[derive(serde::Serialize, serde::Deserialize)]
        $visibility struct $name {
            $($(#[$attribute])* $field: $type,)*
        }

        impl $crate::Frozen<$live> for $name {
            #[inline]
            fn of(live: &$live) -> Self {
                let $live { $($field,)* $($($other: _,)*)? } = live;
                Self { $($field: $crate::frozen!(@freeze $field $($each)?),)* }
            }
        }

        impl From<$name> for $live {
            #[inline]
            fn from($name { $($field,)* }: $name) -> Self {
                Self {
                    $($field: $crate::frozen!(@thaw $field $($each)?),)*
                    $($($other: Default::default(),)*)?
                }
            }
        }
    };
    (@freeze $field:ident) => { $crate::Frozen::of($field) };
    (@freeze $field:ident each) => { $field.iter().map($crate::Frozen::of).collect() };
    (@thaw $field:ident) => { $field.into() };
    (@thaw $field:ident each) => { $field.into_iter().map(Into::into).collect() };
}
