//! The request headers that state a call's group and priority.

use tonic::codegen::http::HeaderMap;
use tonic::metadata::MetadataMap;
use torpor_proto::Error;
use torpor_proto::service_class::{GroupId, Priority, ServiceClass};

use crate::v1;

const GROUP_HEADER: &str = "torpor-group";
const PRIORITY_HEADER: &str = "torpor-priority";

/// What a client asks for.
#[derive(Clone, Debug, Default)]
pub struct ServiceHeaders {
    group: Option<String>,
    priority: Option<Priority>,
}

impl ServiceHeaders {
    pub fn new(group: Option<String>, priority: Option<Priority>) -> Result<Self, Error> {
        group.as_deref().map(GroupId::from_name).transpose()?;
        Ok(Self { group, priority })
    }

    pub fn write(&self, headers: &mut MetadataMap) {
        let values = [
            (GROUP_HEADER, self.group.clone()),
            (PRIORITY_HEADER, self.priority.map(|it| it.to_string())),
        ];
        for (name, value) in values {
            if let Some(value) = value {
                headers.insert(name, value.parse().expect("it has only visible ASCII characters"));
            }
        }
    }
}

pub fn read_service_class(headers: &HeaderMap) -> Result<ServiceClass, Error> {
    let find_text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let group = find_text(GROUP_HEADER).map(GroupId::from_name).transpose()?.unwrap_or_default();
    let priority = find_text(PRIORITY_HEADER).map(str::parse).transpose().map_err(|_| {
        Error::InvalidArgument(format!("header {PRIORITY_HEADER} is none of low, normal and high"))
    })?;
    Ok(ServiceClass { group, ..ServiceClass::default() }.lower_priority(priority))
}

impl v1::Operation {
    pub fn find_priority(&self) -> Result<Option<Priority>, Error> {
        match v1::Priority::try_from(self.priority) {
            Ok(v1::Priority::Unspecified) => Ok(None),
            Ok(v1::Priority::Low) => Ok(Some(Priority::Low)),
            Ok(v1::Priority::Normal) => Ok(Some(Priority::Normal)),
            Ok(v1::Priority::High) => Ok(Some(Priority::High)),
            Err(_) => Err(Error::InvalidArgument(format!("priority {} is unknown", self.priority))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn send_headers(
        group: Option<&str>,
        priority: Option<Priority>,
    ) -> Result<ServiceClass, Error> {
        let mut headers = MetadataMap::new();
        ServiceHeaders::new(group.map(Into::into), priority)?.write(&mut headers);
        read_service_class(headers.as_ref())
    }

    #[test]
    fn client_can_lower_its_priority_but_not_raise_it() {
        assert_eq!(send_headers(None, Some(Priority::High)), Ok(ServiceClass::default()));
        let expected = ServiceClass {
            group: GroupId::from_name("analysts").unwrap(),
            priority: Priority::Low,
        };
        assert_eq!(send_headers(Some("analysts"), Some(Priority::Low)), Ok(expected));
    }

    #[test]
    fn malformed_group_or_priority_is_refused() {
        assert!(send_headers(Some("two words"), None).is_err());
        for name in [GROUP_HEADER, PRIORITY_HEADER] {
            let mut headers = MetadataMap::new();
            headers.insert(name, "a b".parse().unwrap());
            assert!(matches!(read_service_class(headers.as_ref()), Err(Error::InvalidArgument(_))));
        }
    }
}
